"""Telling a store that has been deleted from one that is out of sight, though both look blank."""

import contextlib
import os
from pathlib import Path
from typing import NamedTuple

from skerry.io.store.disks.stalls import advance
from skerry.io.store.protocol.voter import SEAT
from skerry.linux import mount_of


class Site(NamedTuple):
    """Where a store's records were seen. It holds no descriptor, which would stop an unmounting."""

    path: str
    real_path: Path
    mount: int
    inodes: dict[Path, int]  # of the folder, and then of each one above it

    @classmethod
    def of(cls, path: str) -> "Site":
        real_path = Path(os.path.realpath(path))
        inodes = {x: x.stat().st_ino for x in (real_path, *real_path.parents)}
        return cls(path, real_path, mount_of(real_path), inodes)

    def is_in_sight(self) -> bool:
        """Whether the path still leads to the same place, so that what is not there has gone.

        A save that was running may have made the missing folders again, with other inodes.
        """
        there = [x for x in self.inodes if x.exists()]
        unchanged = next((x for x in there if x.stat().st_ino == self.inodes[x]), there[-1])
        return (
            os.path.realpath(self.path) == str(self.real_path)
            and mount_of(there[0]) == self.mount
            and not self._is_renamed_in(unchanged)
        )

    def _is_renamed_in(self, folder: Path) -> bool:
        """The inode of a deleted folder is soon another's, so it must have a roster too."""
        way, inode = self.real_path.relative_to(folder).parts, self.inodes[self.real_path]
        for name in os.listdir(folder) if way and os.access(folder, os.R_OK) else ():
            other = folder.joinpath(name, *way[1:])
            with contextlib.suppress(OSError):
                if name != way[0] and other.stat().st_ino == inode and (other / SEAT).exists():
                    return True
            advance()
        return False
