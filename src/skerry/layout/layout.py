"""A whole array's position on a mesh."""

import math
from collections.abc import Container, Iterable, Sequence
from functools import cached_property, lru_cache
from typing import NamedTuple, Self

import numpy as np
from numpy.lib.array_utils import normalize_axis_index

from skerry.layout.dims import Dim
from skerry.layout.interned import Interned
from skerry.layout.placements import Partial, Placement, Replicate, Shard


class Layout(Interned):
    """Each mesh axis splits one of `dims`, is in `partial`, or else replicates.

    One `monoid` serves every partial axis, because different ones do not commute.
    """

    mesh: tuple[int, ...]
    dims: tuple[Dim, ...]
    partial: tuple[int, ...]
    monoid: str | None

    def __new__(
        cls,
        mesh: tuple[int, ...],
        dims: Iterable[Dim],
        partial: Iterable[int] = (),
        monoid: str | None = None,
    ) -> Self:
        partial = tuple(sorted(partial))
        monoid = monoid if partial else None
        if len(dims := tuple(dims)) > 64:
            raise ValueError(f"an array can have at most 64 dimensions, and not {len(dims)}")
        return cls._intern(mesh=mesh, dims=dims, partial=partial, monoid=monoid)

    @classmethod
    def replicated(cls, mesh: tuple[int, ...], shape: Sequence[int]) -> Self:
        return cls(mesh, map(Dim.whole, shape))

    @classmethod
    def of(
        cls, mesh: tuple[int, ...], shape: Sequence[int], placements: Sequence[Placement]
    ) -> Self:
        """The evenly cut layout that `placements` name. Earlier mesh axes are outer."""
        if isinstance(placements, Placement) or not all(
            isinstance(placement, Placement) for placement in placements
        ):
            raise TypeError(
                f"placements must be a tuple of Shard(dim), Replicate() or Partial(op), "
                f"one for each mesh axis; got {placements!r}"
            )
        if len(placements) != len(mesh):
            raise ValueError(
                f"a mesh of shape {mesh} needs {len(mesh)} placements, one for each axis; "
                f"got {len(placements)}: {tuple(placements)}"
            )
        axes: list[list[int]] = [[] for _ in shape]
        partial = {}
        for axis, placement in enumerate(placements):
            if isinstance(placement, Shard):
                context = f"{placement} on an array of shape {tuple(shape)}"
                axes[normalize_axis_index(placement.dim, len(shape), context)].append(axis)
            elif isinstance(placement, Partial):
                partial[axis] = placement.op
        if len(set(partial.values())) > 1:
            raise ValueError(
                f"{tuple(placements)} mixes kinds of Partial, whose order would change the "
                f"answer; use one kind, and Replicate() or Shard(dim) on the other axes"
            )
        dims = (Dim.balanced(size, by, mesh) for size, by in zip(shape, axes, strict=True))
        return cls(mesh, dims, partial, next(iter(partial.values()), None))

    @cached_property
    def shape(self) -> tuple[int, ...]:
        return tuple(dim.size for dim in self.dims)

    @cached_property
    def size(self) -> int:
        return math.prod(self.shape)

    @cached_property
    def largest(self) -> int:
        """Elements in the largest shard."""
        return math.prod(dim.longest for dim in self.dims)

    @cached_property
    def placements(self) -> tuple[Placement, ...]:
        placements: list[Placement] = [Replicate()] * len(self.mesh)
        for index, dim in enumerate(self.dims):
            for axis in dim.axes:
                placements[axis] = Shard(index)
        for axis in self.partial:
            placements[axis] = Partial(str(self.monoid))
        return tuple(placements)

    @cached_property
    def replicas(self) -> tuple[int, ...]:
        """The mesh axes along which workers hold equal copies."""
        return tuple(a for a, p in enumerate(self.placements) if isinstance(p, Replicate))

    @cached_property
    def in_effect(self) -> "Layout":
        """Less the mesh axes of length 1, which change no shard whichever dimension they split."""

        def long(axes: Iterable[int]) -> tuple[int, ...]:
            return tuple(axis for axis in axes if self.mesh[axis] > 1)

        return self.with_dims(
            Dim(x._replace(axes=long(x.axes)) for x in dim.factors) for dim in self.dims
        )

    @property
    def plain(self) -> bool:
        return all(dim.plain for dim in self.dims)

    def ways(self, axes: Iterable[int]) -> int:
        """How many workers these mesh axes have between them."""
        return math.prod(self.mesh[axis] for axis in axes)

    def part(self, dim: int, rank: int) -> int:
        return int(parts_by_rank(self.mesh, self.dims[dim].axes)[rank])

    def local_shape(self, rank: int) -> tuple[int, ...]:
        return tuple(dim.lengths[self.part(d, rank)] for d, dim in enumerate(self.dims))

    def box(self, rank: int) -> tuple[slice, ...]:
        """Where a rank's shard lies in the whole array. The layout must be plain."""
        return tuple(slice(*dim.cuts[self.part(d, rank) :][:2]) for d, dim in enumerate(self.dims))

    def is_first_copy(self, rank: int) -> bool:
        return not parts_by_rank(self.mesh, self.replicas)[rank]

    def even_block(self, ndim: int) -> tuple[int, ...] | None:
        """The largest block of the first `ndim` dimensions that divides every shard.

        Returns None unless the layout is plain, and its other dimensions are whole.
        """
        if not self.plain or any(dim.axes for dim in self.dims[ndim:]):
            return None
        return tuple(math.gcd(*dim.cuts) for dim in self.dims[:ndim])

    def with_dims(self, dims: Iterable[Dim]) -> "Layout":
        return Layout(self.mesh, dims, self.partial, self.monoid)

    def with_dim(self, index: int, dim: Dim) -> "Layout":
        return self.with_dims((*self.dims[:index], dim, *self.dims[index + 1 :]))

    def with_partial(self, axes: Iterable[int]) -> "Layout":
        return Layout(self.mesh, self.dims, axes, self.monoid)

    def made_plain(self, chosen: Container[int]) -> "Layout":
        """Those of the `chosen` dimensions that have factors are cut evenly instead."""
        return self.with_dims(
            Dim.balanced(dim.size, dim.axes, self.mesh) if d in chosen and not dim.plain else dim
            for d, dim in enumerate(self.dims)
        )

    def rebalanced(self) -> "Layout":
        """The same placements, with plain and even cuts."""
        return Layout.of(self.mesh, self.shape, self.placements)

    def __repr__(self) -> str:
        partial = f" {self.monoid}/{','.join(map(str, self.partial))}" if self.partial else ""
        return f"[{', '.join(map(repr, self.dims))}]{partial}"


class Spec(NamedTuple):
    """All that rules and plans know of an array."""

    layout: Layout
    dtype: np.dtype

    @property
    def shape(self) -> tuple[int, ...]:
        return self.layout.shape

    @property
    def nbytes(self) -> int:
        return self.layout.size * self.dtype.itemsize

    @property
    def shard_bytes(self) -> int:
        return self.layout.largest * self.dtype.itemsize

    @property
    def all_bytes(self) -> int:
        """On all workers together, with every copy and every term."""
        return self.nbytes * self.layout.ways(self.layout.replicas + self.layout.partial)

    def __repr__(self) -> str:
        return f"{self.dtype}{list(self.shape)} {self.layout.placements}"


@lru_cache(maxsize=1024)
def parts_by_rank(mesh: tuple[int, ...], axes: tuple[int, ...]) -> np.ndarray:
    """Each rank's coordinates on `axes`, read as one number."""
    coordinates = np.indices(mesh).reshape(len(mesh), -1)
    parts = np.zeros(math.prod(mesh), np.int64)
    for axis in axes:
        parts = parts * mesh[axis] + coordinates[axis]
    return parts


def peers(mesh: tuple[int, ...], axes: tuple[int, ...], rank: int) -> list[int]:
    """The ranks that differ from `rank` only on `axes`, itself included, in order of their part."""
    others = parts_by_rank(mesh, tuple(a for a in range(len(mesh)) if a not in axes))
    ranks = np.flatnonzero(others == others[rank])
    return list(ranks[np.argsort(parts_by_rank(mesh, axes)[ranks])].tolist())
