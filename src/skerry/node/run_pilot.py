"""A pilot that a node has started. It ends with its link to the node, if not before."""

import contextlib
import math
import os

from skerry.cluster import helpers
from skerry.cluster.messages import Failed
from skerry.cluster.remote.pilot import Pilot, PilotSettings
from skerry.cluster.remote.protocol import Orphaned
from skerry.system.linux import is_readable


def main() -> None:
    node = helpers.link_to_starter()
    settings = node.take(PilotSettings, helpers.COLD_START)
    try:
        pilot = Pilot(*settings)
    except (OSError, ValueError) as error:  # It has no port, or the driver's key is no key.
        node.put(Failed(str(error)), helpers.PATIENCE)
        os._exit(1)
    with contextlib.suppress(OSError):
        node.put(pilot.offer, helpers.PATIENCE)
        node.take(Orphaned, math.inf)
        while pilot.has_agent() and not is_readable(node.sock, 0.2):
            pass
    pilot.stop()
    os._exit(0)
