"""The limits that a container or a batch system sets on this process, by either version of cgroups.

`root` is where `/proc` and `/sys` are found.
"""

import contextlib
import math
from collections.abc import Iterator
from pathlib import Path

# The files of a memory group's limit and use, and how `memory.stat` begins its subtree's figures.
_MEMORY = {
    1: ("memory.limit_in_bytes", "memory.usage_in_bytes", "total_"),
    2: ("memory.max", "memory.current", ""),
}


def cores(root: Path) -> float:
    """Return the lowest quota of processor time, in cores, or infinity if there is none."""
    quotas = [math.inf]
    for version, folder in _groups(root, "cpu"):
        names = ["cpu.cfs_quota_us", "cpu.cfs_period_us"] if version == 1 else ["cpu.max"]
        with contextlib.suppress(OSError, ValueError):  # no such group, or "max"
            quota, period = (int(x) for name in names for x in (folder / name).read_text().split())
            if quota > 0 and period > 0:
                quotas.append(quota / period)
    return min(quotas)


def memory(root: Path) -> Iterator[tuple[int, int]]:
    """Yield each group's limit in bytes, and what it holds besides its cache of files."""
    for version, folder in _groups(root, "memory"):
        limit_file, use_file, prefix = _MEMORY[version]
        try:
            limit, used = int((folder / limit_file).read_text()), 0
        except (OSError, ValueError):  # no such group, or "max"
            continue
        with contextlib.suppress(OSError, ValueError):
            used = int((folder / use_file).read_text())
            stat = dict(map(str.split, (folder / "memory.stat").read_text().splitlines()))
            used -= sum(int(stat.get(prefix + x, 0)) for x in ("active_file", "inactive_file"))
        yield limit, max(0, used)


def _groups(root: Path, controller: str) -> Iterator[tuple[int, Path]]:
    """Yield the version and the folder of this process's group, and of each above it."""
    memberships = []
    with contextlib.suppress(OSError):
        memberships = (root / "proc/self/cgroup").read_text().splitlines()
    for _, controllers, group in (line.split(":", 2) for line in memberships):
        if controllers and controller not in controllers.split(","):
            continue
        # A shared hierarchy, such as "cpu,cpuacct", is mounted under that name or under each part.
        for mount in {controllers, controllers and controller}:
            # In a container, the top folder is the container's own group, whatever its name.
            for folder in (leaf := Path(group.lstrip("/")), *leaf.parents):
                yield 1 if controllers else 2, root / "sys/fs/cgroup" / mount / folder
