"""A pilot that a node has started. It ends with its link to the node, if not before."""

import contextlib
import math
import os

from skerry.cluster import helpers
from skerry.cluster.remote.pilot import offer_to
from skerry.cluster.remote.protocol import Orphaned
from skerry.system.linux import is_readable


def main() -> None:
    node = helpers.link_to_starter()
    if not (pilot := offer_to(node)):
        os._exit(1)
    with contextlib.suppress(OSError):
        node.take(Orphaned, math.inf)
        while pilot.has_agent() and not is_readable(node.sock, 0.2):
            pass
    pilot.stop()
    os._exit(0)
