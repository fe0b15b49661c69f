"""The rule checker: one case, on real workers, under every input placement and legal plan."""

import contextlib
import itertools
import math
import warnings
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from typing import Any

import numpy as np

from skerry import api
from skerry.api.array import Array
from skerry.driver import hooks
from skerry.driver.mesh import Mesh
from skerry.errors import PlanError
from skerry.plan import engine
from skerry.plan.kernel import Kernel
from skerry.plan.plans import Plan
from skerry.plan.policy import Policy
from skerry.plan.steps import Compute
from skerry.tools.checking.footprints import check_footprint
from skerry.tools.checking.samples import (
    all_placements,
    assert_matches,
    random_array,
    require,
    scattered_array,
    shards_of,
)

# Thresholds so low that arrays of a few dozen elements are streamed and sent in rounds.
TIGHT = Policy(shard_above=0, tiny=0, floor=8, row=2)
_REFUSING = TIGHT._replace(large=64, last_resort=128)  # an operation may have no legal plan
POLICIES = (Policy(shard_above=0), TIGHT, _REFUSING)
_TINY_TILE = 4
_ERRORS = (TypeError, ValueError, OverflowError)


def check_rule(
    function: Callable[..., Any],
    *examples: Any,
    reference: Callable[..., Any] | None = None,
    meshes: Sequence[Mesh | tuple[int, ...]] = ((3,), (2, 2)),
    trials: float = 12,
    # This catches errors that are smaller than rounding; the gain was not measured. It is off since
    # sums in another order differ in their last bits. Turn it on for a rule that only moves
    # elements, or works on each alone. journal/rules-as-data.md describes the checker.
    exact: bool = False,
) -> int:
    """Check an operation on real workers, and return how many runs that took.

    Each trial gives the examples other placements, with uneven and empty shards and with partials,
    and then forces each legal plan in turn. Every result must match the reference, its replicas
    must be equal, and it must move the bytes that were predicted. Pieces of a result, computed
    alone from made-up data, must have the bits that they have in the whole.

    Parameters
    ----------
    function
        What `sk.register_rule` returned, or any function of arrays on a mesh.
    *examples
        Small NumPy arrays, one for each operand. A few dozen elements are enough.
    reference
        The same function for NumPy's arrays. By default it is a rule's own kernel, given the whole
        examples, which tests the rule's labels; or else `function` itself.
    meshes
        Meshes, or the shapes of local ones to start.
    trials
        How many combinations of placements to try on each. `math.inf` tries them all.
    exact
        Ask for the reference's bits. Otherwise floats may differ by 200 times their `eps`.

    Raises
    ------
    AssertionError
        With the placements and the plan that went wrong, in its notes.

    Notes
    -----
    It tries placements of its own, on meshes of its own unless you give it some.

    Examples
    --------
    >>> import numpy as np
    >>> import skerry as sk
    >>> row_peaks = sk.register_rule("ij->i", reduce="max")(lambda block: block.max(axis=1))
    >>> sk.testing.check_rule(row_peaks, np.eye(4), meshes=[(2,)], trials=2) > 0
    True
    """
    if not examples:
        raise TypeError("check_rule needs an example of each operand, as a small NumPy array")
    theirs, runs = reference or getattr(function, "kernel", function), 0
    case = Case(
        getattr(function, "__name__", "the function"),
        lambda xp, *operands: (theirs if xp is np else function)(*operands),
        exact=exact,
        examples=[np.asarray(x) for x in examples],
    )
    theirs(*(x.copy() for x in case.examples))  # an error here is no answer to compare with
    for given in meshes:
        with contextlib.ExitStack() as stack:
            mesh = given if isinstance(given, Mesh) else stack.enter_context(Mesh(given))
            with mesh.as_default():
                (checker := Checker(mesh, seed=0)).check(case, trials)
            runs += checker.runs
    return runs


@dataclass(frozen=True)
class Case:
    """Its operands are random arrays of these `shapes` and `dtypes`, or else the `examples`."""

    name: str
    function: Callable[..., Any]  # of `xp` and the operands
    shapes: Sequence[tuple[int, ...]] = ()
    dtypes: Sequence[str] = ("f8", "i1", "?")
    exact: bool = False
    edges: bool = True  # with NaN, infinities and the ends of the integers' range
    # It is built from many operations, so the short form tries fewer meshes, and one plan on each.
    costly: bool = False
    examples: Sequence[np.ndarray] = ()


class Checker:
    def __init__(self, mesh: Mesh, seed: Any) -> None:
        self.mesh, self.rng = mesh, np.random.default_rng(seed)
        self.ways: set[tuple[str, str]] = set()  # each rule and kind of candidate that has been run
        self.footprints: set[Kernel] = set()  # whose footprints have been checked
        self.runs = 0

    @property
    def rules(self) -> set[str]:
        return {rule for rule, _ in self.ways}

    def check(self, case: Case, most: float = math.inf, most_plans: float = math.inf) -> None:
        """Try every combination of dtype and placements, or a random `most` of them.

        Each is run under every legal plan, or under `most_plans` of them from a random one on.
        """
        engine.plan_for.cache_clear()  # the rule may have been changed since they were made
        for dtype, placements in self._settings(case, most):
            policy = POLICIES[self.rng.integers(len(POLICIES))]
            if self.runs % 2:  # tiles of a few elements, so that these arrays go through stages too
                policy = policy._replace(tile=_TINY_TILE)
            pairs = [
                (scattered_array(self.rng, self.mesh, x, placed), x)
                for x, placed in zip(case.examples, placements)
            ] or [
                random_array(self.rng, self.mesh, shape, dtype, placed, case.edges)
                for shape, placed in zip(case.shapes, placements, strict=True)
            ]
            self._check_setting(case, pairs, policy, most_plans)

    def _settings(self, case: Case, most: float) -> Iterator[tuple[Any, list[Any]]]:
        """They are numbered, and not listed, since several operands can have billions."""
        operands = [(x.ndim, x.dtype) for x in case.examples]
        dtypes: Sequence[Any] = [None] if operands else case.dtypes
        options = [
            [
                list(all_placements(self.mesh.shape, *operand))
                for operand in operands or [(len(shape), dtype) for shape in case.shapes]
            ]
            for dtype in dtypes
        ]
        counts = [math.prod(map(len, choices)) for choices in options]
        total = min(sum(counts), 2**62)
        for number in self.rng.choice(total, int(min(most, total)), replace=False).tolist():
            kind = 0
            while number >= counts[kind]:
                number, kind = number - counts[kind], kind + 1
            placements = []
            for choices in options[kind]:
                number, place = divmod(number, len(choices))
                placements.append(choices[place])
            yield dtypes[kind], placements

    def _check_setting(
        self, case: Case, pairs: list[tuple[Array, np.ndarray]], policy: Policy, most_plans: float
    ) -> None:
        def attempt(xp: Any, side: int) -> Any:
            with warnings.catch_warnings(action="ignore"):
                return case.function(xp, *(_fresh(pair[side]) for pair in pairs))

        try:
            want = attempt(np, 1)
        except _ERRORS as error:
            with self._using(policy), _expecting(type(error)):
                attempt(api, 0).to_numpy()
            return
        # The sign of a zero that comes of reducing a partial depends on the order of its terms.
        signed = not any(x._spec.layout.partial for x, _ in pairs)
        # Round k gives each of the case's operations its k-th legal plan, until all have had all.
        first = 0 if most_plans == math.inf else int(self.rng.integers(60))
        for k in itertools.count(first):
            with self._using(policy._replace(forced=k)) as plans:
                try:
                    self._compare(lambda: attempt(api, 0), want, case.exact, signed)
                except Exception as error:
                    if not (isinstance(error, PlanError) and policy.large == _REFUSING.large):
                        layouts = ", ".join(str(x._spec.layout) for x, _ in pairs)
                        error.add_note(f"{case.name}, plan {k}, on {layouts} under {policy}")
                        error.add_note("\n".join(dict.fromkeys(map(str, plans))))
                        raise
            decisions = [decision for plan in plans for decision in plan.decisions]
            self.ways |= {(rule, way) for rule, way, _ in decisions}
            if k + 1 - first >= min(most_plans, max((d.legal for d in decisions), default=0)):
                return

    def _compare(self, compute: Callable[[], Any], want: Any, exact: bool, signed: bool) -> None:
        ledger = self.mesh._program.ledger
        counted, predicted = self.mesh.stats().bytes_moved, ledger.moved
        bounds = ledger.bounds
        got = compute()
        assert_matches(got, want, exact=exact, signed_zeros=signed)
        _require_well_formed(got)
        counted, predicted = self.mesh.stats().bytes_moved - counted, ledger.moved - predicted
        require(
            counted <= predicted if ledger.bounds > bounds else counted == predicted,
            f"it moved {counted} bytes, and its plans predicted {predicted}",
        )
        self.runs += 1

    @contextlib.contextmanager
    def _using(self, policy: Policy) -> Iterator[list[Plan]]:
        """Gives the plans that are run in the block."""
        program, plans = self.mesh._program, list[Plan]()

        def note(plan: Plan, arguments: tuple[Any, ...]) -> None:
            plans.append(plan)
            for step, slots, *_ in plan.calls:
                if type(step) is Compute and step.kernel not in self.footprints:
                    operands = [plan.specs[slot] for slot in slots]
                    if check_footprint(np.random.default_rng(0), step, operands, arguments):
                        self.footprints.add(step.kernel)

        usual, program.policy = program.policy, policy
        try:
            with hooks.setting(hooks.on_plan, note):
                yield plans
        finally:
            program.policy = usual


def _fresh(x: Any) -> Any:
    """Cases may write to their operands."""
    return Array(x._get())._as_scalar(False) if isinstance(x, Array) else x.copy()


def _require_well_formed(x: Any) -> None:
    """Each shard has the shape that the layout says, and replicas are byte-equal."""
    if not isinstance(x, Array):
        for part in x if isinstance(x, (tuple, list)) else ():
            _require_well_formed(part)
        return
    shards, first = shards_of(x), dict[tuple[Any, ...], bytes]()
    layout = x._spec.layout
    for rank, shard in shards.items():
        fits = (shard.shape, shard.dtype) == (layout.local_shape(rank), x.dtype)
        require(fits, f"rank {rank} holds {shard.dtype}{list(shard.shape)} of {x._spec}")
        place = np.unravel_index(rank, layout.mesh)
        key = tuple(c for axis, c in enumerate(place) if axis not in layout.replicas)
        same = first.setdefault(key, shard.tobytes()) == shard.tobytes()
        require(same, f"rank {rank}'s copy of {x._spec} differs from an earlier rank's")


@contextlib.contextmanager
def _expecting(kind: type[Exception]) -> Iterator[None]:
    base = next(error for error in _ERRORS if issubclass(kind, error))
    try:
        yield
    except (base, PlanError):
        return
    raise AssertionError(f"NumPy raises {kind.__name__}")
