"""Choosing the disks for each file of a save."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator, Mapping, Sequence
from functools import cache

from skerry.io.store.format import cuts
from skerry.io.store.format.grids import PEERS, grid_for
from skerry.io.store.format.manifest import Saved
from skerry.layout import Spec


class Homes:
    """Gives each file its writer's own disk, and then one of that disk's peers: each in turn, and
    first those that have been sent least. Pure.

    A save goes at the pace of the busiest link. So the idle disk of a spare or the head is sent no
    more than the others are, though it then holds less.

    Disks are in groups of about nine, and a disk's peers are the next eight in its group. So it
    has few links to make, and a second loss costs data only if it is in the same group.
    """

    def __init__(
        self,
        room: Mapping[str, float],
        own: Mapping[int, str],
        copies: int,
        turn: int,
        machine_of: Callable[[str], str] = str,
    ) -> None:
        self._room, self._own, self._copies, self._machine_of = room, own, copies, machine_of
        self._disks, self._turn = sorted(room), turn  # so that small saves do not all choose alike
        self.load, self._sent = Counter[str](), Counter[str]()  # bytes in all, and from others
        self._peers = cache(self._find_peers)

    def place(self, folder: str, spec: Spec, appends: bool = True) -> Saved:
        grid = grid_for(spec, appends)
        saved, layout = grid.saved(folder, spec)._replace(cuts=cuts.of(spec.layout)), grid.layout
        if self._copies > 1:
            saved = saved._replace(block=(1,) * len(grid.block))
        blocks: dict[int, tuple[list[str], int]] = {}
        for rank in filter(layout.is_first_copy, range(math.prod(layout.mesh))):
            box, own = layout.box(rank), self._own.get(rank, "")
            near = own if own in self._room else self._disks[(self._turn + rank) % len(self._disks)]
            for index in itertools.islice(saved.indices(box), None if self._copies > 1 else 1):
                size = saved.file_bytes * (1 if self._copies > 1 else saved.count(box))
                if self._fits(own, size):
                    first = own
                else:
                    self._sent[first := self._least_loaded([near, *self._peers(near)], size)] += (
                        size
                    )
                self.load[first] += size
                blocks[saved.block_of(index)] = [first], size
        # Machines take turns, or the last one might find that only its own disk is short of blocks.
        turns = defaultdict[str, Iterator[int]](itertools.count)
        paths = defaultdict[str, Counter[str]](Counter)  # the files from each disk to each other
        for homes, size in sorted(blocks.values(), key=lambda x: next(turns[x[0][0]])):
            while len(homes) < self._copies:
                peers, given = self._peers(homes[0]), paths[homes[0]]
                homes.append(disk := self._least_loaded(peers, size, homes, given))
                given[disk] += 1
                self.load[disk] += size
                self._sent[disk] += size
        return saved._replace(homes=tuple(tuple(blocks[k][0]) for k in range(len(blocks))))

    def _fits(self, disk: str, size: int) -> bool:
        return self.load[disk] + size <= self._room.get(disk, -1)

    def _find_peers(self, disk: str) -> list[str]:
        """Disks with neighbouring names are apt to fail together, so they are dealt out."""
        count = max(1, len(self._disks) // (PEERS + 1))
        group = self._disks[self._disks.index(disk) % count :: count]
        start = group.index(disk)
        peers = self._apart(group[start:] + group[:start], [disk])[:PEERS]
        # Ties go to the disk at one fixed distance from the first, so no two machines choose alike.
        skip = self._turn % max(1, len(peers))
        return peers[skip:] + peers[:skip]

    def _apart(self, disks: Sequence[str], taken: Sequence[str]) -> list[str]:
        used = set(map(self._machine_of, taken))
        return [disk for disk in disks if self._machine_of(disk) not in used]

    def _least_loaded(
        self,
        near: Sequence[str],
        size: int,
        taken: Sequence[str] = (),
        given: Mapping[str, int] = {},
    ) -> str:
        """If a whole block fits nowhere, its files will overflow from the emptiest disk."""
        for disks in (near, self._disks):
            if roomy := [disk for disk in self._apart(disks, taken) if self._fits(disk, size)]:
                return min(
                    roomy, key=lambda disk: (given.get(disk, 0), self._sent[disk], self.load[disk])
                )
        return max(self._apart(self._disks, taken), key=lambda x: self._room[x] - self.load[x])
