"""The calls that we make by number do what the standard library's do."""

import os
import signal
import subprocess

import pytest

from skerry.system import syscalls


def test_a_file_in_memory_is_named_and_is_not_inherited():
    with open(syscalls.memfd_create("sample"), "wb") as file:
        assert os.readlink(f"/proc/self/fd/{file.fileno()}").startswith("/memfd:sample")
        assert not os.get_inheritable(file.fileno())


def test_a_signal_reaches_a_process_only_while_it_lives():
    with subprocess.Popen(["sleep", "60"]) as child:
        process = syscalls.pidfd_open(child.pid)
        syscalls.pidfd_send_signal(process, signal.SIGTERM)
    assert child.returncode == -signal.SIGTERM
    with pytest.raises(ProcessLookupError):
        syscalls.pidfd_send_signal(process, signal.SIGTERM)
    os.close(process)
