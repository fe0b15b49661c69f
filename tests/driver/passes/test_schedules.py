"""The schedules of varied programs, kept as text so that a change to any pass shows as a diff.

After a change that is meant, read the diff that this makes:

    PYTHONPATH=benchmarks:benchmarks/analyses python -m tests.driver.passes.test_schedules
"""

import re
import tempfile
from pathlib import Path
from unittest import mock

import numpy as np
import programs
import reanalysis

import skerry as sk
from skerry.api.functions.reducing import reduce_by_group
from skerry.driver.passes.printing import format_schedule
from tests.driver.passes.support import archive, watching

KEPT = Path(__file__).with_name("schedules.txt")
FIELD, MAPS = (12, 900, 1400), (3650, 720, 1440)

# Each line is evaluated with `x` and `y` in memory, and is all that stays of them.
IN_MEMORY = """
x * 2 + y
x * 2 + y, x - y
sk.exp(x) / sk.sum(sk.exp(x), axis=0)
(x - x.mean(axis=0)) / x.std(axis=0)
x - x.mean(axis=(1, 2), keepdims=True)
x.min(), x.max(axis=1), (x * y).sum(axis=2)
sk.roll(x, 1, 1) + sk.roll(x, -1, 2) - 2 * x
sk.roll(sk.roll(x, 1, 1) - x, 1, 1) * y
sk.roll(x, 450, 1)
sk.concat([x[:, 450:], x[:, :450]], axis=1)
sk.pad(x, 1, "edge")[1:-1, 2:, :-2] - x
sk.diff(x, axis=2)
np.gradient(x, axis=1)
windows(x, 9, axis=1).mean(axis=-1)
sk.cumulative_sum(x, axis=0) + y
sk.cumulative_sum(x, axis=2)
sk.sort(x, axis=0) - y
sk.fft.rfft(x, axis=0).real
x.reshape(12, 150, 6, 1400).mean(axis=2)
sk.einsum("mn,nyx->myx", sk.eye(12), x)
x.reshape(12, -1) @ y.reshape(12, -1).T
sk.tensordot(sk.arange(900.0), x, ([0], [1]))
x[[3, 4, 9]] + 1
x[:, ::4, ::4].copy(), x * 2
sk.where(x > y, x, 0).astype("f4")
(x + 1).redistribute((sk.Shard(0), sk.Shard(0)))
"""
# These are of a file `f` that is fifty times the limit.
FROM_A_FILE = """
(f * f).mean(axis=0), f.max(axis=0)
f.std(axis=0)
f.mean(axis=(1, 2))
sk.tensordot(f, sk.ones((720, 1440, 5), dtype="f4"), 2)
reduce_by_group("sum", f, np.arange(3650) % 4, 4, 0)
reduce_by_group("sum", f, np.arange(3650) // 30, 122, 0)[7]
windows(f, 31, axis=0).mean(axis=-1)[100]
sk.diff(f, axis=0)[:, 5, 5]
sk.cumulative_sum(f, axis=0)[-1, :9, :9]
(f - f.mean(axis=0))[3000]
np.median(f, axis=0)[5, 5]
sk.roll(f, 720, 2)[17]
"""


def schedules_of(work, **options):
    with sk.Mesh((2, 2), dry_run=True, sandbox=False, **options) as mesh:
        operands = work(None)
        mesh.wait()
        with watching(mesh) as seen:
            results = work(operands)
            del operands
            results = list(results.values()) if isinstance(results, dict) else results
            results = results if isinstance(results, (tuple, list)) else [results]
            mesh._program.compute([x._get() for x in results])
    return "\n".join(format_schedule(x, members=False) for x in seen if x.instructions)


def random(*shapes):
    return [sk.random.default_rng(k).random(shape) for k, shape in enumerate(shapes)]


def evaluating(line, make):
    names = {"sk": sk, "np": np, "reduce_by_group": reduce_by_group}
    names["windows"] = sk.lib.stride_tricks.sliding_window_view
    return lambda operands: make() if operands is None else eval(line, names, operands)


def everything():
    texts = {}
    for line in IN_MEMORY.strip().splitlines():
        texts[line] = schedules_of(evaluating(line, lambda: dict(zip("xy", random(FIELD, FIELD)))))
    with tempfile.TemporaryDirectory() as folder:

        def opened():
            return {"f": archive(Path(tempfile.mkdtemp(dir=folder)), MAPS, (5, 360, 720))}

        for line in FROM_A_FILE.strip().splitlines():
            work = evaluating(line, opened)
            texts[line] = schedules_of(work, memory_limit="256 MiB", spill=False)
    for name, (function, shapes) in programs.PROGRAMS.items():
        if name not in ("poisson", "conjugate_gradients"):  # these read values
            with mock.patch.object(programs, "xp", sk):
                texts[name] = schedules_of(calling(function, shapes))
    texts["a cycle of the main job"] = schedules_of(cycle)
    texts["a cycle of the main job, tightly"] = schedules_of(cycle, memory_limit="700 MiB")
    return texts


def calling(function, shapes):
    return lambda operands: random(*shapes) if operands is None else function(*operands)


def cycle(inputs):
    if inputs is None:
        inputs = reanalysis.inputs(sk, "medium", 0)
        return inputs | {"observed": inputs["observed"][:1].copy()}
    return reanalysis.run(sk, ensemble=inputs.pop("ensemble"), **inputs, watch=False)


def test_no_schedule_has_changed_unnoticed():
    _, *parts = re.split(r"(?m)^## (.*)\n", KEPT.read_text())
    kept, now = dict(zip(parts[::2], map(str.strip, parts[1::2]))), everything()
    assert len(now) >= 50 and list(now) == list(kept)
    for name, text in now.items():
        assert text.splitlines() == kept[name].splitlines(), name


def test_explain_can_show_the_schedule(dry):
    (x,) = random(FIELD)
    shown = sk.explain(lambda x: (sk.roll(x, 1, 2) - x).sum(axis=0), x, show=False).schedule
    assert "= halo(" in shown and "= stage(" in shown and "(d0, d1, moved(d2))" in shown


if __name__ == "__main__":
    KEPT.write_text("\n".join(f"## {name}\n{text}\n" for name, text in everything().items()))
