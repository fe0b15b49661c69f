"""Keeping what workers print, so that it cannot fill a folder which every mesh shares."""

import contextlib
import os
from pathlib import Path
from typing import BinaryIO

from skerry.system.threads import in_background
from skerry.units import MiB

_LONGEST = 8 * MiB


def bounded_log(path: Path) -> BinaryIO:
    """A pipe to a log, of which only the end is kept, in this file and an older one beside it.
    What finds no room is dropped."""
    source, sink = os.pipe()

    def copy() -> None:
        with open(source, "rb", buffering=0) as pipe:
            while text := pipe.read(MiB):
                with contextlib.suppress(OSError), path.open("ab") as log:
                    log.write(text)
                    if log.tell() > _LONGEST:
                        path.replace(f"{path}.1")

    in_background(copy)
    return open(sink, "wb")
