"""A pilot that a node has started. It lasts as long as its link to the node."""

import contextlib
import math
import os

from skerry.cluster import helpers
from skerry.cluster.messages import Failed
from skerry.cluster.remote.pilot import Pilot, PilotSettings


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
        node.take(PilotSettings, math.inf)  # None comes, so this ends when the link does.
    pilot.stop()
    os._exit(0)
