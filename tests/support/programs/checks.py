"""Each kind of program, and the checks that it must pass on a pair of meshes."""

import contextlib
import random
import tempfile
from collections.abc import Callable, Iterator
from functools import partial
from typing import NamedTuple

import skerry as sk
from tests.support import loops
from tests.support.programs import predictions
from tests.support.programs.archived import generate_archived
from tests.support.programs.archives import Trial
from tests.support.programs.conditions import Between, assert_unmoved, conditions_for
from tests.support.programs.running import Bits, check, run
from tests.support.programs.staged import examine_staged, generate_staged
from tests.support.programs.writing import Program, generate
from tests.support.stores import begun

# It is given a mesh that runs each operation on its own, and one that fuses and recovers by itself.
Check = Callable[[sk.Mesh, sk.Mesh, Program], object]


class Kind(NamedTuple):
    generate: Callable[[int], Program]
    checks: dict[str, Check]


@contextlib.contextmanager
def twins(shape: tuple[int, ...], fuses_across: bool = True) -> Iterator[tuple[sk.Mesh, sk.Mesh]]:
    """Two meshes that differ in all that must not change a bit. One of them spans two machines."""
    first, second = (1, min(2, max(shape)))[:: 1 if fuses_across else -1]
    options = {"machines": second, "on_failure": "recover"}
    mesh = partial(sk.Mesh, shape, memory_limit="1 GiB")  # The campaign's cap must fit spill too.
    with (
        tempfile.TemporaryDirectory() as folder,
        mesh(machines=first, fuse=False, store=begun(f"file://{folder}/first")) as plain,
        mesh(store=begun(f"file://{folder}/second"), **options) as fused,
    ):
        # New workers would each import this after every kill.
        fused._launcher.preload += (loops.__name__,)
        yield plain, fused


def examine_general(plain: sk.Mesh, fused: sk.Mesh, program: Program) -> None:
    """NumPy's answers line by line, and then the same bits with no reads on the way, or all."""

    def rerun(between: Between) -> Bits:
        def after_a_line(arrays: Bits) -> None:
            between(arrays)
            for x in arrays.values() if program.seed % 8 == 1 else ():
                x.to_numpy()

        return run(program, fused, after_a_line)

    want = check(program, plain)
    tenth = max(1, sum(x.nbytes for x in want.values()) // (10 * fused.size))
    for conditions in conditions_for(program, tenth, tenth if program.seed % 3 == 0 else None):
        assert_unmoved(want, rerun, fused, program, conditions)


def examine_archived(plain: sk.Mesh, fused: sk.Mesh, program: Program) -> None:
    """NumPy's answers from whole arrays, and then the same bits from only the slices that are read.

    Spill is on, so a refusal is a failure, but for those of `unless_indivisible`.
    """

    def rerun(between: Between) -> Bits:
        return trial.named(trial.run(fused, between))

    with tempfile.TemporaryDirectory() as folder:
        trial = Trial(program, folder)
        trial.assert_like_numpy(first := trial.run(plain, sink="read_all"))
        tenth, *limits = predictions.limits_for(trial, fused)[:8]
        rng = random.Random(program.seed)
        drawn = conditions_for(trial.program, tenth, rng.choice([None, *limits]))
        drawn += [x._replace(limit=rng.choice(limits)) for x in drawn[1:3]]
        for conditions in drawn:
            assert_unmoved(trial.named(first), rerun, fused, trial.program, conditions)


def _beside_a_dry_run(
    assertion: Callable[[Trial, sk.Mesh], None], _: sk.Mesh, fused: sk.Mesh, program: Program
) -> None:
    with tempfile.TemporaryDirectory() as folder:
        exactly = assertion is predictions.assert_as_predicted
        assertion(Trial(predictions.foreseeable(program, exactly), folder), fused)


KINDS = {
    "general": Kind(generate, {"bits": examine_general}),
    "staged": Kind(generate_staged, {"stress": examine_staged, "bits": examine_general}),
    "archived": Kind(
        generate_archived,
        {
            "bits": examine_archived,
            "prediction": partial(_beside_a_dry_run, predictions.assert_as_predicted),
            "refusal": partial(_beside_a_dry_run, predictions.assert_never_refused),
            "more room": partial(_beside_a_dry_run, predictions.assert_room_helps),
        },
    ),
}
