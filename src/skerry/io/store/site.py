"""Which disks are lost together, and so where a file's copies may lie. Pure.

Disks are in groups of about nine, from as many racks as there are, and a file's copies stay in one
group. So a second loss costs data only if it is in the same group. See journal/racks-and-groups.md.
"""

from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence

GROUP = 9  # disks at least, and fewer than twice as many

Groups = Sequence[Mapping[str, str]]  # each has its disks, with their racks


def regroup(old: Groups, racks: Mapping[str, str]) -> list[dict[str, str]]:
    """Groups that have all the disks in `racks`. One that is away keeps its place, and a new one
    joins the group that is shortest of disks. If any has changed its rack, all are dealt anew."""
    known = {disk: rack for group in old for disk, rack in group.items()}
    if not old or any(racks.get(disk, rack) != rack for disk, rack in known.items()):
        return _dealt(known | dict(racks))
    groups = [dict(group) for group in old]
    present = [[rack for disk, rack in group.items() if disk in racks] for group in groups]
    for rack, disk in sorted((racks[disk], disk) for disk in racks.keys() - known.keys()):
        *_, number = min((len(x), x.count(rack), k) for k, x in enumerate(present))
        groups[number][disk] = rack
        present[number].append(rack)
    return [part for group in groups for part in _dealt(group, len(group.keys() & racks.keys()))]


def _dealt(racks: Mapping[str, str], present: int | None = None) -> list[dict[str, str]]:
    """Disks with neighbouring names are apt to fail together too, so they are also parted."""
    count = max(1, (len(racks) if present is None else present) // GROUP)
    disks = sorted(racks, key=lambda disk: (racks[disk], disk))
    return [{disk: racks[disk] for disk in disks[k::count]} for k in range(count)]


class Site:
    """`racks` has every disk that can be used. One whose rack is "" is in a rack of its own."""

    def __init__(
        self, racks: Mapping[str, str], machine_of: Callable[[str], str] = str, groups: Groups = ()
    ) -> None:
        self.groups, self._machine_of = regroup(groups, racks), machine_of
        self._group_of = {disk: x for x in map(list, self.groups) for disk in x}
        self._racks = {disk: rack for group in self.groups for disk, rack in group.items()}
        if len(set(map(self._rack_of, racks))) < 2:  # Only machines can be kept apart.
            self._racks = {}

    def group_of(self, disk: str) -> list[str]:
        return self._group_of.get(disk, [])

    def lost_together(self) -> dict[str, int]:
        """Number the racks, and give each disk's. It is empty if no two disks share one."""
        numbers: dict[object, int] = {}
        racks = {x: numbers.setdefault(self._rack_of(x), len(numbers)) for x in self._group_of}
        return racks if len(numbers) < len(racks) else {}

    def count_machines(self, disks: Iterable[str]) -> int:
        return len(set(map(self._machine_of, disks)))

    def is_one_rack(self, disks: Collection[str]) -> bool:
        """Whether several machines would all be lost with one rack, though there is another."""
        return len(set(map(self._rack_of, disks))) == 1 < self.count_machines(disks)

    def is_safe(self, holders: Collection[str], copies: int) -> bool:
        return self.count_machines(holders) >= copies and not self.is_one_rack(holders)

    def apart(self, disks: Iterable[str], taken: Sequence[str], by_rack: bool) -> list[str]:
        """Those that share no machine with the `taken`, and if `by_rack` no rack either."""
        machines = set(map(self._machine_of, taken))
        racks = set(map(self._racks.get, taken)) - {None, ""} if by_rack else ()
        return [
            x
            for x in disks
            if self._machine_of(x) not in machines and self._racks.get(x) not in racks
        ]

    def choices(
        self, taken: Sequence[str], near: Collection[str], disks: Collection[str], copies: int
    ) -> Iterator[list[str]]:
        """Where a file's next copy may go, best first. A second rack comes before staying `near`,
        and that before a third rack."""
        yield self.apart(near, taken, by_rack=True)
        if len(set(map(self._rack_of, taken))) < 2:
            yield self.apart(disks, taken, by_rack=True)
        if self.count_machines(taken) < copies:
            yield self.apart(near, taken, by_rack=False)
            yield self.apart(disks, taken, by_rack=False)

    def _rack_of(self, disk: str) -> object:
        return self._racks.get(disk) or (self._machine_of(disk),)
