"""The planner, the scheduler and the kernels, with the default thresholds and the public API."""

import contextlib
import itertools
import logging
import time
import warnings
from pathlib import Path

import numpy as np
import pandas as pd
from numpy.lib.stride_tricks import sliding_window_view

import skerry as sk
from tests.support.cases import TRIGGER, case, known_bug, main
from tests.support.stores import begun

MiB = 2**20

MARGIN = 64 * MiB  # by which a worker may pass its limit

warnings.simplefilter("ignore")

logging.getLogger("skerry").setLevel(logging.ERROR)


def noise(shape, *placements):
    return sk.random.default_rng(0).random(shape, placements=placements or None)


def status(mesh, field):
    found = (Path(f"/proc/{worker.pid}/status").read_text().split() for worker in mesh.workers)
    return np.array([1024 * int(words[words.index(f"{field}:") + 1]) for words in found])


def growth_during(mesh, work):
    """The most that any worker's resident memory rises, by the kernel's count."""
    float((noise((1000, 1000)) * 2).sum())  # so that its libraries are loaded
    mesh.stats()
    for worker in mesh.workers:
        Path(f"/proc/{worker.pid}/clear_refs").write_text("5")
    before = status(mesh, "VmRSS")
    work(mesh)
    return int((status(mesh, "VmHWM") - before).max())


def peak_of(work, workers, **options):
    with sk.Mesh(workers, **options) as mesh:
        work(mesh)
        return mesh.stats().peak_bytes


@case("wrong")
def a_mask_whose_true_bytes_are_255_is_miscounted():
    """P1 and P12: results on integers and booleans are NumPy's.

    Plain use. NumPy takes any byte but 0 for True, and such arrays are common: `np.array(image)`
    of every black-and-white image of Pillow's has 255 for True, and so has `mask.view(bool)` of
    OpenCV's masks. Put one on a mesh, and sum it or count it along an axis.

    Expected 13 for a column with 13 True, as NumPy gives. Got 243, which is 13 * 255 modulo 256.
    Nothing is raised. It happens if a tile has under 256 terms along the axis, which for a large
    image is any sum down its columns. The compiled loop is right, so a large array can give wrong
    counts at first and right ones later. `cumsum` across shards, and `mean(where=mask)`, go wrong
    by the same sum.

    Cause: `_reduced` in ops/reductions.py adds up `tile.view(np.uint8)`. It relies on booleans
    being 0 or 1. `Array.view` sees to that, but `upload` in driver/data/transfers.py does not.

    Elsewhere: every other way by which booleans reach the workers, and every kernel that reads
    their bytes.
    """
    chosen = np.random.default_rng(0).integers(0, 2, (20, 30), dtype=np.uint8)
    mask = (chosen * np.uint8(255 if TRIGGER else 1)).view(bool)
    with sk.Mesh(2):
        found = sk.asarray(mask).sum(axis=0).to_numpy()
    wanted = mask.sum(axis=0)
    assert (found == wanted).all(), f"got {found[:4]} for {wanted[:4]}"


@case("promise")
def a_formula_beside_its_own_transpose_passes_the_limit_by_three_shards():
    """P17, P42 and P59: work keeps to `memory_limit`, and to what a dry run predicts.

    Plain use. A temporary that is a short formula of a stored array meets its own transpose, or
    its flip along a long axis, within each shard, in a function that is not compiled: here
    `np.isclose(a, a.mT)`, a test for symmetry. `np.hypot(a, a[:, ::-1])` does the same.

    Expected about the 259 MiB of the dry run, under a limit just above that. Workers grew by over
    600 MiB, and the excess grows with the shard. If `a` is stored first, all is well.

    Cause: `_Roots._is_kernel_root` in driver/passes/roots.py leaves a cheap formula to be computed
    by its readers. It is then needed in two orders, so `_Nest._price` in tiling.py lets no loop
    be cut, and the one tile is the whole shard. The account has one buffer for the formula, but
    none for the temporaries of a kernel, which are taken to be the size of a usual tile: the
    contiguous copies in `call` of worker/functions.py, and NumPy's own.

    Elsewhere: any kernel, or uncompiled loop, in a stage whose schedule says "tiles whole".
    """

    def work(mesh):
        x = noise((2, 4000, 4000), sk.Shard(0)).persist()
        x = x * 2
        x = np.isclose(x, x.mT if TRIGGER else x)
        mesh.wait()

    limit = peak_of(work, 2, dry_run=True, sandbox=False) + 8 * MiB
    with sk.Mesh(2, memory_limit=limit) as mesh:
        growth = growth_during(mesh, work)
    assert growth <= limit + MARGIN, f"{growth // MiB} MiB under a limit of {limit // MiB}"


@case("promise")
def a_dry_run_with_a_histogram_predicts_half_the_peak():
    """P42: a dry run's `peak_bytes` is never lower than a real run's.

    Plain use: `np.histogram(y, 10)`, with no `range`, while other temporaries are alive.

    Expected a prediction of at least the real 76 MiB. Got 38, and `upper_bound` is false.
    `bytes_moved` is a little too low as well.

    Cause: `_extremes` in api/functions/histograms.py reads the least and the greatest value, which
    ends a batch and stores whatever is alive. In a dry run it only skips the read. `read_size` and
    `_has_infinities` take care to end the batch there too.

    Elsewhere: the other tests of `mesh.dry_run` that skip a read, as in `_steps` of calculus.py,
    `polyfit`, and `_is_integer` of subscripts.py.
    """

    def work(mesh):
        x = noise(10**7)
        y, z = np.sin(x), np.exp(x)
        counts, _ = np.histogram(y, 10, None if TRIGGER else (0, 1))
        del x, y, z
        mesh.wait()
        return counts

    dry, real = peak_of(work, 2, dry_run=True, sandbox=False), peak_of(work, 2)
    assert dry + MiB >= real, f"predicted {dry // MiB} MiB, and took {real // MiB}"


@case("promise")
def reduceat_of_singles_adds_four_shards():
    """P59: an operation that is not a listed exception adds under one shard to its results.

    Plain use: `np.add.reduceat` of a `float32` matrix that is split both ways, into seven rows.

    Expected under one shard more. Got four. With one split dimension it is two.

    Cause: `_reduceat` in api/ufuncs.py casts the whole operand to `float64`, and hands that to
    `ufunc_at`, whose task needs it stored, and here moved too. The rule for group-bys would take
    it a tile at a time.

    Elsewhere: other callers of `ufunc_at` that widen their values, as `bincount` does its weights.
    """
    with sk.Mesh((2, 2)) as mesh:
        x = noise((5792, 5792), sk.Shard(1), sk.Shard(0)).astype(np.float32).persist()
        starts = np.arange(0, 5792, 828)

        def work(_):
            (np.add.reduceat(x, starts, axis=0) if TRIGGER else x.sum(axis=0)).persist()

        shards = growth_during(mesh, work) / (x.nbytes / mesh.size)
    assert shards < 1.2, f"it added {shards:.1f} shards"


@case("promise")
def a_join_of_two_views_holds_more_than_its_plan():
    """S14. P42 and P17: the planner counts on reusing a donated view that is not contiguous.

    Rare: two interleaved views of one array, one of them flipped, are joined along a split axis,
    and the name is rebound. The values are right.

    Expected no more than the dry run's 330 MiB. The workers count 385, and the kernel 397.

    Cause: `Exchange.reuses` in plan/exchange.py takes a donated source to be released as fast as
    the result grows. Here each page is read once early and once late, so `Release` can give back
    none before half of the rounds have run.

    Elsewhere: `Compute.reuses` likewise gives credit to a kernel that `releases`, though its
    operand is a view. Eighteen other uses of transposed, flipped and sliced views kept to plan.
    """

    def work(mesh):
        x = noise((640, 320, 320), sk.Shard(1))
        mesh.wait()
        x = np.concatenate([x[:, :, ::2], x[:: -1 if TRIGGER else 1, :, 1::2]], axis=1)
        mesh.wait()

    dry, real = peak_of(work, 2, dry_run=True, sandbox=False), peak_of(work, 2)
    assert dry + MiB >= real, f"predicted {dry // MiB} MiB, and took {real // MiB}"


@case("promise")
def a_program_that_fits_in_21_mb_is_refused_in_27():
    """K48. P61: more memory never makes a program fail.

    Rare: `spill=False`, a loaded array, and a limit of about 2.2 shards. This is the random program
    of seed 8200456, shrunk. It runs under 18, 21, 24, 25.5 and 33 MB.

    Expected it to run under 27.4 MB too. Its last write raises `PlanError`, for the load, and says
    that 23.5 MiB is held already.

    Likely cause: with that much room the two large results are stored unasked. `_evict_unasked` in
    driver/program/residency.py should give them up, but `_files_behind` knows only the `Read` of a
    file, and so finds no way to make again what comes from a load.

    Elsewhere: `may_give_way`, by which writes in place are admitted, asks the same function.
    """
    data = np.random.default_rng(0).integers(-9, 10, (24, 360, 180)).astype(float)
    names = (f"result{k}" for k in itertools.count())

    def run_under(limit):
        with sk.Mesh(1, memory_limit=limit, spill=False, store=begun(f"store{limit}")):
            sk.save(sk.asarray(data), "field")
            field = sk.load("field")
            sums = sliding_window_view(field, 3, axis=2).sum(axis=-1)
            slopes = np.gradient(sums, axis=2) * 2
            field[:, 205:206] -= 2 * field[:, 205:206]
            plane = np.broadcast_to(sums[:, :, 65][-1:], (24, 360)) - 2 * sums[:, :, 65]
            sk.to_zarr(slopes[-1][::-1], next(names), compressors=None)
            sk.to_zarr(plane[19, -1, ...], next(names), compressors=None)
            edges = np.concatenate([slopes[0][-2:], (slopes[0] - 1)[:2]])
            sk.to_zarr(edges[:, 69:], next(names), compressors=None)
            sk.to_zarr(field[:, 220, 128:129], next(names), compressors=None)

    run_under(21_150_721)
    run_under(27_371_521 if TRIGGER else 42_000_000)


@known_bug
@case("promise")
def functions_result_that_was_kept_unasked_leaves_room_for_later_work():
    """P61. Under 24 MB the function's result is never whole. Under 42 it is kept, and stays."""
    import xarray as xr

    with sk.Mesh(1, memory_limit=42_000_000 if TRIGGER else 24_000_000, spill=False):
        data = sk.random.default_rng(0).normal(size=(240, 360, 30))
        field = xr.DataArray(data).chunk(dim_0=2, chunked_array_type="skerry")
        doubled = xr.apply_ufunc(lambda x: x * 2, field, dask="parallelized", output_dtypes=[float])
        assert float(doubled.data.sum()) != float(doubled.data.max())
        later = sk.random.default_rng(1).normal(size=2_800_000).persist(copy=False)
        assert abs(float(later.mean())) < 0.01


@case("promise")
def power_raises_for_exponents_that_where_leaves_out():
    """K84. P12 and P151: every ufunc works with `where=`.

    Plain use: `where=` is how NumPy's users avoid negative powers of integers.

    Expected NumPy's result. The read raises `ValueError`, and `out` is spoilt for good.

    Cause: `array_ufunc` in api/ufuncs.py computes every element, and applies the mask afterwards.

    Elsewhere: any other ufunc that can raise, such as a third party's or one from `frompyfunc`.
    """
    bases = np.arange(6)
    exponents = bases - (2 if TRIGGER else 0)

    def powers(a, b):
        return np.power(a, b, out=np.zeros_like(a), where=b > 0)

    with sk.Mesh(2):
        found = powers(sk.asarray(bases), sk.asarray(exponents)).to_numpy()
    assert (found == powers(bases, exponents)).all()


@case("promise")
def arithmetic_raises_with_over_32_dimensions():
    """K84. P12: shapes are NumPy's, and NumPy allows 64 dimensions.

    Rare: 33 dimensions or more, as the state of so many qubits has. No transpose is needed.

    Expected `x + x`. Got `RuntimeError: this function only supports up to 32 dimensions`.

    Cause: `common_shape` in plan/operation.py uses `np.broadcast_shapes`, which has that limit.

    Elsewhere: the other uses of that function, as in `broadcast_to` and `write_result`.
    """
    data = np.arange(4.0).reshape(2, *[1] * (31 if TRIGGER else 30), 2)
    with sk.Mesh(2):
        x = sk.asarray(data)
        assert ((x + x).to_numpy() == data + data).all()


@case("promise")
def case_when_raises_for_a_scalar_of_another_dtype():
    """K84. P41 and P185: an array of no dimensions enters a pandas table as a scalar.

    Plain use: `column.case_when([(condition, x.max())])`, where the column has another dtype than
    `x`. With the same dtype it works.

    Expected pandas's result, or a refusal that says what to do. Got pandas's own
    `ValueError: NumpyExtensionArray must be 1-dimensional`.

    Cause: `case_when` is not among the entrances that are wrapped. To find a common dtype, it
    takes whatever is not a scalar for a column.

    Elsewhere: pandas's other uses of `is_scalar` on a value that is to be cast.
    """
    data = np.arange(5.0) / 8
    column = pd.Series(np.arange(5), dtype=int if TRIGGER else float)
    wanted = column.case_when([(column > 2, data.max())])
    with sk.Mesh(2), contextlib.suppress(TypeError):
        assert column.case_when([(column > 2, sk.asarray(data).max())]).equals(wanted)


@case("promise", seconds=60)
def the_distinct_rows_of_a_small_wide_table_take_minutes():
    """S18. P7 and P152: `unique` gives NumPy's answer, and nothing seems to hang.

    Plain use: `np.unique(x, axis=0)` of six rows of 20,000 numbers, which is under 1 MB.

    Expected about a second, as NumPy takes less. Each column takes 10 to 40 ms, so this takes
    minutes, and a few flattened maps would take hours.

    Cause: `_distinct_slices` in api/functions/sorting.py gives every column to `lexsort`, which
    takes a sort and two gathers for each.

    Elsewhere: `insert` in editing.py takes two slices for each new value, about 2 ms each time.
    """
    data = np.random.default_rng(0).integers(0, 2, (3, 20_000 if TRIGGER else 20))
    data = np.concatenate([data, data])
    with sk.Mesh(2):
        found = np.unique(sk.asarray(data), axis=0).to_numpy()
    assert np.array_equal(found, np.unique(data, axis=0))


@case("promise")
def writes_to_a_streamed_array_take_ever_longer():
    """S18. P7: nothing seems to hang.

    Rare: a loop of `x += 1` on an array that is too large to keep, with `spill=False`.

    Expected each turn to cost the driver about the same. The last hundred of 800 take over ten
    times as long as the first hundred, though nothing is computed, so the loop is quadratic.

    Cause: `_admit_by_plan` in driver/writes.py plans a sum of the whole chain at every turn.

    Elsewhere: the same function's walk over all ancestors, for assignments to windows of a file.
    """
    seconds = []
    with sk.Mesh(2, memory_limit="16 MiB" if TRIGGER else "2 GiB", spill=False):
        x = sk.ones((4000, 4000))
        with contextlib.suppress(sk.PlanError):
            for _ in range(8):
                began = time.process_time()
                for _ in range(100):
                    x += 1
                seconds.append(time.process_time() - began)
            first, last = seconds[0], seconds[-1]
            assert last < 4 * first + 0.5, f"a hundred took {first:.1f} s, and then {last:.1f}"
        assert float(x[-1].mean()) == 801


if __name__ == "__main__":
    main()
