"""Choosing the disks for each file of a save."""

import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from functools import cache

from skerry.io.store.format import cuts
from skerry.io.store.format.grids import PEERS, grid_for
from skerry.io.store.format.manifest import Saved
from skerry.io.store.site import Site
from skerry.layout import Spec


class Homes:
    """Gives each file its writer's own disk, and then one of that disk's peers: each in turn, and
    first those that have been sent least. Pure.

    A save goes at the pace of the busiest link. So the idle disk of a spare or the head is sent no
    more than the others are, though it then holds less.

    A disk's peers are the next eight of its group that are in other racks, so it has few links to
    make.
    """

    def __init__(
        self,
        room: Mapping[str, float],
        own: Mapping[int, str],
        copies: int,
        turn: int,
        site: Site | None = None,
    ) -> None:
        self._room, self._own, self._copies = room, own, copies
        self._site = site or Site(dict.fromkeys(room, ""))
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
            for block, files in Counter(map(saved.block_of, saved.indices(box))).items():
                size = saved.file_bytes * files
                if self._fits(own, size):
                    first = own
                else:
                    self._sent[first := self._least_loaded([near, *self._peers(near)], size)] += (
                        size
                    )
                self.load[first] += size
                blocks[block] = [first], size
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
        group = [x for x in self._site.group_of(disk) if x in self._room]
        start = group.index(disk)
        peers = self._site.apart(group[start:] + group[:start], [disk], by_rack=True)[:PEERS]
        # Ties go to the disk at one fixed distance from the first, so no two machines choose alike.
        skip = self._turn % max(1, len(peers))
        return peers[skip:] + peers[:skip]

    def _least_loaded(
        self,
        near: Sequence[str],
        size: int,
        taken: Sequence[str] = (),
        given: Mapping[str, int] = {},
    ) -> str:
        """If a whole block fits nowhere, its files will overflow from the emptiest disk."""
        for disks in self._site.choices(taken, near, self._disks, self._copies):
            if roomy := [disk for disk in disks if self._fits(disk, size)]:
                return min(
                    roomy, key=lambda disk: (given.get(disk, 0), self._sent[disk], self.load[disk])
                )
        apart = self._site.apart(self._disks, taken, by_rack=False)
        return max(apart, key=lambda x: self._room[x] - self.load[x])
