"""The rule checker: one case, on real workers, under every input placement and legal plan."""

import contextlib
import itertools
import math
import warnings
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any
from unittest import mock

import numpy as np

import skerry as sk
from skerry.driver import hooks
from skerry.plan import engine
from skerry.plan.policy import Policy
from tests.support.arrays import all_placements, assert_matches, random_array, shards_of

# Thresholds so low that arrays of a few dozen elements are streamed and sent in rounds.
TIGHT = Policy(shard_above=0, tiny=0, floor=8)
POLICIES = (Policy(shard_above=0), TIGHT, TIGHT._replace(large=64))


@dataclass(frozen=True)
class Case:
    name: str
    function: Callable[..., Any]  # of `xp` and the operands
    shapes: Sequence[tuple[int, ...]]
    dtypes: Sequence[str] = ("f8", "i1", "?")
    exact: bool = False
    edges: bool = True
    # It is built from many operations, so the short form tries fewer meshes, and one plan on each.
    costly: bool = False


class Checker:
    def __init__(self, mesh: sk.Mesh, seed: Any) -> None:
        self.mesh, self.rng = mesh, np.random.default_rng(seed)
        self.rules: set[str] = set()  # those that have been used
        self.ways: set[tuple[str, str]] = set()
        self.runs = 0

    def check(self, case: Case, most: float = math.inf, most_plans: float = math.inf) -> None:
        """Try every combination of dtype and placements, or a random `most` of them.

        Each is run under every legal plan, or under `most_plans` of them from a random one on.
        """
        engine.plan_for.cache_clear()
        settings = [
            (dtype, placements)
            for dtype in case.dtypes
            for placements in itertools.product(
                *(all_placements(self.mesh.shape, len(shape), dtype) for shape in case.shapes)
            )
        ]
        for index in self.rng.permutation(len(settings))[: int(min(most, len(settings)))]:
            policy = POLICIES[self.rng.integers(len(POLICIES))]
            with mock.patch.object(self.mesh._program, "policy", policy):
                self._check_setting(case, *settings[index], most_plans)

    def _check_setting(
        self, case: Case, dtype: str, placements: Sequence[Any], most_plans: float
    ) -> None:
        pairs = [
            random_array(self.rng, self.mesh, shape, dtype, own, case.edges)
            for shape, own in zip(case.shapes, placements, strict=True)
        ]

        def attempt(xp: Any, side: int) -> Any:
            with warnings.catch_warnings(action="ignore"):
                return case.function(xp, *(_fresh(pair[side]) for pair in pairs))

        try:
            want = attempt(np, 1)
        except (TypeError, ValueError, OverflowError) as error:
            with _expecting(type(error)):
                attempt(sk, 0).to_numpy()
            return
        # The sign of a zero that comes of reducing a partial depends on the order of its terms.
        signed = not any(x._spec.layout.partial for x, _ in pairs)
        # Round k gives each of the case's operations its k-th legal plan, until all have had all.
        first = 0 if most_plans == math.inf else int(self.rng.integers(60))
        for k in itertools.count(first):
            with self._forcing(k) as counts:
                try:
                    self._compare(lambda: attempt(sk, 0), want, case.exact, signed)
                except sk.PlanError:
                    if self.mesh._program.policy.large > 64:
                        raise
                except Exception as error:
                    error.add_note(
                        f"{case.name}, plan {k}, on {[pair[0]._spec.layout.dims for pair in pairs]}"
                    )
                    error.add_note(
                        f"{[pair[0] for pair in pairs]} under {self.mesh._program.policy}"
                    )
                    raise
            if k + 1 - first >= min(most_plans, max(counts, default=0)):
                return

    def _compare(self, compute: Callable[[], Any], want: Any, exact: bool, signed: bool) -> None:
        ledger = self.mesh._program.ledger
        counted, predicted = self.mesh.stats().bytes_moved, ledger.moved
        bounds = ledger.bounds
        got = compute()
        assert_matches(got, want, exact=exact, signed_zeros=signed)
        for x in got if isinstance(got, (tuple, list)) else [got]:
            _assert_well_formed(x)
        counted, predicted = self.mesh.stats().bytes_moved - counted, ledger.moved - predicted
        assert counted <= predicted if ledger.bounds > bounds else counted == predicted
        self.runs += 1

    @contextlib.contextmanager
    def _forcing(self, k: int) -> Iterator[list[int]]:
        counts: list[int] = []

        def note(plan: Any) -> None:
            for rule, way, legal in plan.decisions:
                self.rules.add(rule)
                self.ways.add((rule, way))
                counts.append(legal)

        program = self.mesh._program
        with (
            mock.patch.object(program, "policy", program.policy._replace(forced=k)),
            hooks.setting(hooks.on_plan, note),
        ):
            yield counts


def _fresh(x: Any) -> Any:
    """Cases may write to their operands."""
    return sk.Array(x._get()) if isinstance(x, sk.Array) else x.copy()


def _assert_well_formed(x: sk.Array) -> None:
    """Each shard has the shape that the layout says, and replicas are byte-equal."""
    layout, first = x._get().layout, {}
    for rank, shard in shards_of(x).items():
        assert (shard.shape, shard.dtype) == (layout.local_shape(rank), x.dtype)
        place = np.unravel_index(rank, layout.mesh)
        key = tuple(c for axis, c in enumerate(place) if axis not in layout.replicas)
        assert first.setdefault(key, shard.tobytes()) == shard.tobytes()


@contextlib.contextmanager
def _expecting(kind: type[Exception]) -> Iterator[None]:
    base = next(own for own in (TypeError, ValueError, OverflowError) if issubclass(kind, own))
    try:
        yield
    except (base, sk.PlanError):
        return
    raise AssertionError(f"NumPy raises {kind.__name__}")
