"""In the guest, each worker sees /mnt/nfs through a mount of its own, as on separate machines."""

import ctypes
import itertools
import os
import sys

CLONE_NEWNS, MS_BIND = 0x20000, 0x1000


def give_each_child_a_mount():
    agent, libc = os.getpid(), ctypes.CDLL(None)
    clients, chosen = itertools.cycle(range(1, 9)), []

    def mount():
        client = b"/mnt/client-%d" % chosen[-1]
        if os.getppid() == agent and (
            libc.unshare(CLONE_NEWNS) or libc.mount(client, b"/mnt/nfs", None, MS_BIND, None)
        ):
            os._exit(1)  # An exception would be ignored, and the tests would prove nothing.

    os.register_at_fork(before=lambda: chosen.append(next(clients)), after_in_child=mount)


if "skerry.cluster.agent" in " ".join(sys.orig_argv):
    give_each_child_a_mount()
