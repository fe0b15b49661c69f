"""A pilot that a node has started. It ends with its link to the node, if not before."""

import contextlib
import os

from skerry.cluster import helpers
from skerry.cluster.messages import Notice
from skerry.cluster.remote.pilot import offer_to
from skerry.cluster.remote.protocol import Orphaned
from skerry.system.linux import is_readable
from skerry.system.watchdog import TICK

_SOON = 0.2  # seconds between looks, once it is to end with its last agent


def main() -> None:
    node = helpers.link_to_starter()
    if not (pilot := offer_to(node)):
        os._exit(1)
    is_orphaned = False
    with contextlib.suppress(OSError):
        while pilot.has_agent() or not (is_orphaned or pilot.is_leaving):
            is_ready = is_readable(node.sock, _SOON if is_orphaned or pilot.is_leaving else TICK)
            for message in node.receive(Orphaned | Notice) if is_ready else ():
                if isinstance(message, Notice):
                    pilot.give_notice(message)
                else:
                    is_orphaned = True
    pilot.stop()
    os._exit(0)
