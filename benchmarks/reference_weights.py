"""The main job's weights, and some of its results, worked out without Skerry or the job's own code.

    python benchmarks/reference_weights.py --size 50x50x8640x17280 weights.npz

Each cycle's analysis replaces the members by combinations of them. The forecast is linear and the
same for every member, so the two commute: after k cycles the ensemble is `transform[k]` applied to
members that were only ever forecast. One pass over the surface of those free members, a tile at a
time, therefore gives sums from which every cycle's weights follow by algebra on small matrices.
No state is stored, and nothing is taken from the run that is to be checked.
"""

import argparse
import functools
import multiprocessing
import os
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np

CYCLES, STEPS, STRIDE = 13, 3, 4
_HALO = 40  # at least CYCLES * STEPS, and a multiple of STRIDE
_TILE = 240  # with its halo, one member's tile and its coefficients stay in the cache
_PRIME = 2**31 - 1


class Ocean:
    """The inputs over some rows and columns, from their definitions."""

    def __init__(self, size: tuple[int, ...], seed: int, rows: range, columns: range) -> None:
        self.members, self.depths, self.ny, self.nx = size
        self.seed = seed
        j, i = np.array(rows)[:, None], np.array(columns)[None, :] % self.nx
        self.cell = j * self.nx + i
        self.lat, self.lon = (j / self.ny - 0.5) * (0.9 * np.pi), i / self.nx * (2 * np.pi)
        self.wet = (7 * (16 * i // self.nx) + 3 * (8 * j // self.ny) + seed) % 10 >= 3
        self.surface = 2 + 26 * np.cos(self.lat) ** 2

        u = 0.2 * np.cos(2 * self.lat) + 0.05 * np.sin(4 * self.lon)
        v = 0.1 * np.sin(3 * self.lon) * np.cos(self.lat)
        east, west = (0.1 - u / 2) * self.wet, (0.1 + u / 2) * self.wet
        north, south = (0.1 - v / 2) * self.wet, (0.1 + v / 2) * self.wet
        # At a wall the missing neighbour is the point itself, so rows beyond it are never read.
        north, south = north * (j != self.ny - 1), south * (j != 0)
        self._centre = (1 - east - west - north - south).ravel()
        offsets = 1, -1, len(columns), -len(columns)
        self._neighbours = list(zip(offsets, (x.ravel() for x in (east, west, north, south))))

    def noise(self, layer: int, salt: int) -> np.ndarray:
        h = (layer * self.ny * self.nx + self.cell + 7919 * self.seed + 104729 * salt) % _PRIME
        for constant in (12345, 67891):
            h = (h * h + constant) % _PRIME
        return h / _PRIME - 0.5

    def observed(self, cycle: int) -> np.ndarray:
        truth = self.surface + 0.5 * np.sin(3 * self.lon) * np.cos(2 * self.lat)
        return truth + 0.3 * self.noise(cycle, 2)

    def precision(self) -> np.ndarray:
        basin = np.exp(-8 * ((self.lat - 0.6) ** 2 + (self.lon - 5) ** 2))
        return (1 + 200 * basin) * self.wet * (20 * STRIDE**2 / (self.ny * self.nx))

    def free_run(self, member: int, depth: int) -> Iterator[np.ndarray]:
        """One member at the end of each cycle's forecast. Each step spoils one more outer ring."""
        wave = np.sin(self.lon * (member + 1) + member) * np.cos(self.lat * (member % 5 + 1))
        start = self.surface * np.exp(depth * (-2 / self.depths)) + wave
        old = (start + 0.2 * self.noise(member * self.depths + depth, 1)).ravel()
        new, term, width = old.copy(), np.empty_like(old), self.cell.shape[1]
        for step in range(1, CYCLES * STEPS + 1):
            first, last = step * width, len(old) - step * width
            np.multiply(self._centre[first:last], old[first:last], new[first:last])
            for offset, share in self._neighbours:
                np.multiply(
                    share[first:last], old[first + offset : last + offset], term[first:last]
                )
                new[first:last] += term[first:last]
            old, new = new, old
            if step % STEPS == 0:
                yield old.reshape(self.cell.shape)


class Reference(NamedTuple):
    transforms: np.ndarray  # by cycle: each member, as a combination of the free members
    heat: np.ndarray  # by cycle: the mean temperature of the whole surface


def _around(side: range) -> range:
    return range(side.start - _HALO, side.stop + _HALO)


def _sums(size: tuple[int, ...], seed: int, tile: tuple[range, range]) -> list[np.ndarray]:
    """By cycle, the weighted products of the anomalies and the innovation, and the heat."""
    ocean, inner = Ocean(size, seed, *map(_around, tile)), np.s_[_HALO:-_HALO, _HALO:-_HALO]
    seen = np.s_[_HALO:-_HALO:STRIDE, _HALO:-_HALO:STRIDE]
    area, precision = (np.cos(ocean.lat) * ocean.wet)[inner], ocean.precision()[seen].ravel()
    rows = np.empty((CYCLES, ocean.members + 1, len(precision)))
    heat = np.empty((CYCLES, ocean.members))
    for member in range(ocean.members):
        for cycle, field in enumerate(ocean.free_run(member, 0)):
            rows[cycle, member] = field[seen].ravel()
            heat[cycle, member] = np.einsum("ji,ji", field[inner], area)
    rows[:, -1] = [ocean.observed(cycle)[seen].ravel() for cycle in range(CYCLES)]
    rows -= rows[:, :-1].mean(axis=1, keepdims=True)
    return [(rows * precision) @ rows.mT, heat, area.sum()]


def reference(size: tuple[int, ...], seed: int, processes: int | None = None) -> Reference:
    members, _, ny, nx = size
    rows, columns = ([range(n)[k : k + _TILE] for k in range(0, n, _TILE)] for n in (ny, nx))
    with multiprocessing.get_context("spawn").Pool(processes) as pool:
        tiles = [(j, i) for j in rows for i in columns]
        by_tile = pool.map(functools.partial(_sums, size, seed), tiles, 1)
    products, heat, area = (np.sum(sums, axis=0) for sums in zip(*by_tile))

    transforms, transform, identity = [], np.eye(members), np.eye(members)
    for product in products:
        # The rows of `transform` sum to 1, so it applies to the free members' anomalies too.
        mean = transform.mean(axis=0)
        anomalies, free = transform - mean, product[:-1, :-1]
        gram = anomalies @ free @ anomalies.T + (members - 1) * identity
        shift = np.linalg.solve(gram, anomalies @ (product[:-1, -1] - free @ mean))
        left, singular, _ = np.linalg.svd(gram)
        shrink = left @ np.diag(np.sqrt((members - 1) / singular)) @ left.T
        transforms.append(transform := mean + (1.05 * shrink + shift) @ anomalies)
    means = np.mean(transforms, axis=1)
    return Reference(np.array(transforms), (means * heat).sum(axis=1) / area)


def final_patch(
    size: tuple[int, ...], seed: int, found: Reference, rows: range, columns: range
) -> np.ndarray:
    """Every member and depth of the final ensemble, over a few rows and columns."""
    ocean = Ocean(size, seed, _around(rows), _around(columns))
    free = np.empty((ocean.members, ocean.depths, len(rows), len(columns)))
    for member, depth in np.ndindex(free.shape[:2]):
        *_, last = ocean.free_run(member, depth)
        free[member, depth] = last[_HALO:-_HALO, _HALO:-_HALO]
    return np.tensordot(found.transforms[-1], free, 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("file", help="where to write them, as .npz")
    parser.add_argument("--size", required=True, help="MxDxYxX")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--processes", type=int)
    options = parser.parse_args()
    os.environ["OPENBLAS_NUM_THREADS"] = "1"  # for the processes, which each have a core
    size = tuple(map(int, options.size.split("x")))
    found = reference(size, options.seed, options.processes)
    np.savez(options.file, **found._asdict(), size=size, seed=options.seed)


if __name__ == "__main__":
    main()
