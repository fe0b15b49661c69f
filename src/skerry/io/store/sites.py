"""Telling a store that has been deleted from one that is out of sight, though both look blank."""

import contextlib
import os
from pathlib import Path
from typing import NamedTuple

from skerry.io.store.disks.stalls import advance
from skerry.linux import mount_of


class Site(NamedTuple):
    """Where a folder was seen. It holds no descriptor, as that would stop an unmounting."""

    path: str
    real_path: Path
    mount: int
    inode: int

    @classmethod
    def of(cls, path: str) -> "Site":
        real_path = Path(os.path.realpath(path))
        return cls(path, real_path, mount_of(real_path), real_path.stat().st_ino)

    def is_in_sight(self) -> bool:
        """Whether the path still leads to the same place, so that what is not there has gone."""
        nearest = next(x for x in (self.real_path, *self.real_path.parents) if x.exists())
        return (
            os.path.realpath(self.path) == str(self.real_path)
            and mount_of(nearest) == self.mount
            and not self._is_renamed_in(nearest)
        )

    def _is_renamed_in(self, folder: Path) -> bool:
        way = self.real_path.relative_to(folder).parts
        for name in os.listdir(folder) if way and os.access(folder, os.R_OK) else ():
            with contextlib.suppress(OSError):
                if folder.joinpath(name, *way[1:]).stat().st_ino == self.inode:
                    return True
            advance()
        return False
