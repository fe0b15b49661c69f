"""Connected objects across shards, numbered as SciPy numbers them: in the order that they begin.

The array is cut into slabs along its first dimension, so that order is the workers' own. SciPy
labels each slab. Then neighbouring stretches of slabs are joined in pairs, up a tree, and each
passes on only the objects that touch its two outer faces.
"""

import math
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from skerry.layout import Dim, Layout, Spec
from skerry.layout.tiles import tiles
from skerry.ops.group import Group
from skerry.plan import Operands, Plan, PlanBuilder, Policy, rule
from skerry.worker import memory
from skerry.worker.context import Worker
from skerry.worker.spill import spill

_UNKNOWN = np.iinfo(np.int64).max
_TABLES = 5  # bytes for each element of a slab, if every other one is an object
_FACES = 48  # and for each of a face
_STRETCHES = 8  # in which a slab is labelled, if each then has...
_FLOORS = 2  # ...so many times the policy's smallest buffer, in elements


@rule
def labelling(operands: Operands, policy: Policy, structure: bytes, dtype: np.dtype) -> Plan:
    """ndimage.label, of booleans: the labels and their count. Only slabs' faces are exchanged."""
    plan, (x,) = PlanBuilder("label", operands, policy), operands
    mesh, axes = x.layout.mesh, sorted(axis for dim in x.layout.dims for axis in dim.axes)
    slabs = Layout(mesh, [Dim.balanced(x.shape[0], axes, mesh), *map(Dim.whole, x.shape[1:])])
    face, holders = math.prod(x.shape[1:]), np.count_nonzero(slabs.dims[0].lengths)
    results = Spec(slabs, dtype), Spec(Layout(mesh, ()), np.dtype(np.int64))
    planes = max(-(-slabs.dims[0].longest // _STRETCHES), -(-_FLOORS * policy.floor // face))
    first = plan.task(
        Label(slabs.dims[0], structure, dtype, planes),
        [plan.align(plan.resolve(0), slabs)],
        *results,
        moved=int(holders - 1) * face * dtype.itemsize * slabs.ways(slabs.replicas),
        scratch=_TABLES * slabs.largest + _FACES * face,
    )
    return plan.returning(first, first + 1)


@dataclass(frozen=True)
class Label:
    dim: Dim
    structure: bytes
    dtype: np.dtype
    planes: int  # that SciPy is given at once, since a result that is spilled is written in parts
    may_forget = trims = True

    def __call__(self, worker: Worker, shards: list[Any]) -> list[np.ndarray]:
        (x,), group = shards, Group(worker, self.dim.axes)
        structure = np.frombuffer(self.structure, bool).reshape((3,) * x.ndim)
        out = memory.empty(x.shape, self.dtype)
        count, later, earliest = self._label_slab(x, structure, out)
        faces = [_replaced(face, later, earliest) for face in (out[:1], out[-1:])]
        starts = np.cumsum([0, *group.concatenate(np.array([count], np.int64))])
        chain = _Chain(worker, group, np.flatnonzero(self.dim.lengths).tolist(), starts)
        on_faces = chain.join(faces[0], faces[1], structure)
        given = on_faces + starts[group.member]
        is_first = np.ones(count + 1, bool)  # whether an object begins with this label
        is_first[on_faces] = chain.least(given) == given
        is_first[0] = is_first[later] = False
        firsts = group.concatenate(np.array([is_first.sum()], np.int64))
        numbers = np.cumsum(is_first, dtype=self.dtype)
        numbers[1:] += int(firsts[: group.member].sum())
        known = np.where(is_first[on_faces], numbers[on_faces].astype(np.int64), _UNKNOWN)
        numbers[on_faces] = chain.least(known)
        numbers[later] = numbers[earliest]
        for box in tiles(out.shape):
            spill.trim()
            out[box] = numbers.take(out[box])
        return [out, np.array(firsts.sum())]

    def _label_slab(
        self, x: np.ndarray, structure: np.ndarray, out: np.ndarray
    ) -> tuple[int, np.ndarray, np.ndarray]:
        """The count of labels; those that only continue an object; and that object's first one."""
        import scipy.ndimage

        count, pairs = 0, [np.empty((2, 0), self.dtype)]
        for start in range(0, len(x), self.planes):
            some = slice(start, start + self.planes)
            # SciPy numbers in the order of memory.
            labels, more = scipy.ndimage.label(np.ascontiguousarray(x[some]), structure)
            for box in tiles(labels.shape):
                spill.trim()
                out[some][box] = labels[box] + (labels[box] > 0) * self.dtype.type(count)
            if start:
                pairs.append(_touching(out[start : start + 1], out[start - 1 : start], structure))
            count += more
        names, links = np.unique(np.concatenate(pairs, 1), return_inverse=True)
        objects = _components(len(names), *links)
        earliest = names[np.unique(objects, return_index=True)[1][objects]]
        return count, names[names > earliest], earliest[names > earliest]


def _replaced(labels: np.ndarray, old: np.ndarray, new: np.ndarray) -> np.ndarray:
    if not old.size:
        return np.array(labels)
    places = old.searchsorted(labels).clip(0, len(old) - 1)
    return np.where(old[places] == labels, new[places], labels)


class _Level(NamedTuple):
    """One joining. A *piece* is an object, as far as a stretch of slabs can know it."""

    child: int | None  # the member whose pieces follow this one's own
    own: int  # how many those are
    joined: np.ndarray  # the new piece of each
    kept: np.ndarray  # the new pieces that reach an outer face, and so go on up


class _Chain:
    """The members that hold slabs. `starts` gives each its own range of names for its objects."""

    def __init__(
        self, worker: Worker, group: Group, holders: list[int], starts: np.ndarray
    ) -> None:
        self._worker, self._group, self.holders, self._starts = worker, group, holders, starts
        self._levels: list[_Level] = []
        self._parent: int | None = None

    def join(self, top: np.ndarray, bottom: np.ndarray, structure: np.ndarray) -> np.ndarray:
        """Build the tree, and return this slab's labels that lie on its faces."""
        holders, member, starts = self.holders, self._group.member, self._starts
        if member not in holders:
            return np.empty(0, np.int64)
        k, before = holders.index(member), np.zeros_like(top)
        sends = [(peer, bottom) for peer in holders[k + 1 : k + 2]]
        self._group.transfer(sends, [(holders[k - 1], before)] if k else [])
        on_faces = np.union1d(top, bottom).astype(np.int64)
        on_faces = on_faces[on_faces > 0]
        here, there = _touching(top, before, structure)
        foreign, which = np.unique(there.astype(np.int64), return_inverse=True)
        names = np.concatenate([on_faces + starts[member], foreign + starts[holders[k - 1]]])
        links: Any = on_faces.searchsorted(here), len(on_faces) + which
        pieces, count, own, child, width = np.arange(len(names)), len(names), len(on_faces), None, 1
        while True:
            joined, final = _components(count, *links), holders[min(k + width, len(holders)) - 1]
            is_outer = (names <= starts[member]) | (names > starts[final])
            kept, pieces = np.unique(joined[pieces[is_outer]], return_inverse=True)
            self._levels.append(_Level(child, own, joined, kept))
            names = names[is_outer]
            while not k & width and width < len(holders) <= k + width:
                width *= 2  # There is nobody to join at this height.
            if k & width:
                self._parent = holders[k - width]
                self._send(self._parent, np.stack([names, pieces]))
            if k & width or width >= len(holders):
                return on_faces
            child, own, width = holders[k + width], len(kept), 2 * width
            their_names, theirs = self._receive(child).reshape(2, -1)
            _, left, right = np.intersect1d(names, their_names, return_indices=True)
            links, count = (pieces[left], own + theirs[right]), own + theirs.max(initial=-1) + 1
            names, pieces = np.append(names, their_names), np.append(pieces, own + theirs)

    def least(self, values: np.ndarray) -> np.ndarray:
        """Given a value for each label on this slab's faces, the least in its whole object."""
        totals = []
        for level in self._levels:
            if level.child is not None:
                values = np.append(values, self._receive(level.child))
            totals.append(total := np.full(len(level.joined), _UNKNOWN))
            np.minimum.at(total, level.joined[: len(values)], values)
            values = total[level.kept]
        if self._parent is not None:
            self._send(self._parent, values)
            values = self._receive(self._parent)
        for level, total in zip(self._levels[::-1], totals[::-1], strict=True):
            total[level.kept] = values
            values, theirs = np.split(total[level.joined], [level.own])
            if level.child is not None:
                self._send(level.child, theirs)
        return values

    def _send(self, peer: int, numbers: np.ndarray) -> None:
        with self._worker.uncounted():
            for message in np.array([numbers.size]), numbers.ravel():
                self._group.transfer([(peer, np.ascontiguousarray(message, np.int64))], ())

    def _receive(self, peer: int) -> np.ndarray:
        with self._worker.uncounted():
            self._group.transfer((), [(peer, size := np.empty(1, np.int64))])
            self._group.transfer((), [(peer, numbers := np.empty(size[0], np.int64))])
        return numbers


def _touching(face: np.ndarray, before: np.ndarray, structure: np.ndarray) -> np.ndarray:
    """Pairs of labels, one from each face, with few repeats."""
    pairs, wide = [np.empty((2, 0), face.dtype)], np.pad(before, 1)[1:2]
    for offset in np.argwhere(structure[:1]):
        other = wide[tuple(slice(d, d + n) for d, n in zip(offset, face.shape))]
        both = (face > 0) & (other > 0)
        found = np.stack([face[both], other[both]])
        pairs.append(found[:, np.diff(found, prepend=0).any(0)])
    return np.concatenate(pairs, 1)


def _components(count: int, left: np.ndarray, right: np.ndarray) -> np.ndarray:
    import scipy.sparse.csgraph

    graph = scipy.sparse.coo_array((np.ones(len(left), bool), (left, right)), (count, count))
    return scipy.sparse.csgraph.connected_components(graph, directed=False)[1]
