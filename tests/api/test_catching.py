"""An error in the data is raised by the call, wherever the script is ready to catch it."""

import contextlib
import subprocess
import sys
import weakref
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import zarr
from numpy.linalg import LinAlgError

import skerry as sk

MISTAKES = {
    "np.linalg.inv(z)": LinAlgError,
    "np.linalg.solve(z, z)": LinAlgError,
    "np.linalg.matrix_power(z, -2)": LinAlgError,
    "np.linalg.eigvals(z / z)": LinAlgError,
    "np.linalg.svd(z / z)": LinAlgError,
    "np.linalg.pinv((z / z).reshape(-1, 3))": LinAlgError,
    "np.polyfit(k / 0, k, 1)": LinAlgError,
    "np.nanargmax(z / z, 0)": ValueError,
    "np.average(k, weights=k * 0)": ZeroDivisionError,
    "k ** (k - 1)": ValueError,
    "np.power(2, k - 1)": ValueError,
    "np.power.reduce(-k)": ValueError,
    "k**-1": ValueError,
    "np.digitize(k, k % 3)": ValueError,
    "np.quantile(k, 0.5, weights=k - 3, method='inverted_cdf')": ValueError,
    "z[k + 1]": IndexError,
    "np.take_along_axis(z, z.astype(int) + 3, 2)": IndexError,
    "np.unravel_index(k, (2, 2))": ValueError,
    "np.ravel_multi_index((k, k), (2, 2))": ValueError,
    "np.choose(k, [k, k])": ValueError,
}


@pytest.mark.filterwarnings("ignore::RuntimeWarning")
@pytest.mark.parametrize("call", MISTAKES)
def test_a_result_that_is_never_read_raises_as_numpys_call_does(mesh, call):
    for xp in np, sk:
        names = {"np": np, "z": xp.zeros((40, 3, 3)), "k": xp.arange(40)}
        with pytest.raises(MISTAKES[call]):
            eval(call, names)


def invert(matrices):
    return np.linalg.inv(matrices)


def by_a_handler_further_up(matrices):
    try:
        [invert(x) for x in [matrices]]
    except (KeyError, np.linalg.LinAlgError):
        return True


def by_a_handler_for_everything(matrices):
    try:
        invert(matrices)
    except Exception:
        return True


def by_a_bare_handler(matrices):
    try:
        np.linalg.eigvals(matrices + np.nan)
    except:  # noqa: E722
        return True


def by_a_handler_that_is_a_variable(matrices, kinds=(ValueError,)):
    try:
        invert(matrices)
    except kinds:
        return True


def by_a_handler_around_a_generator(matrices):
    def inverses():
        yield invert(matrices)

    try:
        next(inverses())
    except LinAlgError:
        return True


def by_a_future(matrices):
    with ThreadPoolExecutor() as pool:
        return isinstance(pool.submit(invert, matrices).exception(), LinAlgError)


def by_suppress(matrices):
    with contextlib.suppress(LinAlgError):
        invert(matrices)
        return False
    return True


def by_a_handler_for_each_item(matrices):
    def decompose():
        return np.linalg.eigvals(matrices + np.nan)

    try:
        decompose()
    except Exception:
        return True


@contextlib.contextmanager
def noting(seen):
    try:
        yield
    except LinAlgError:
        seen.append(True)


def by_a_generator_of_ones_own(matrices):
    with noting(seen := []):
        invert(matrices)
    return seen


class Forgiving:
    def __enter__(self):
        return self

    def __exit__(self, kind, *_):
        return kind is not None


def by_a_class_of_ones_own(matrices):
    with Forgiving():
        invert(matrices)
        return False
    return True


def by_an_object_of_ones_own(matrices):
    manager = Forgiving()
    with manager:
        invert(matrices)
        return False
    return True


def under(manager, matrices):
    with manager:
        np.linalg.eigvals(matrices + np.nan)
        return False
    return True


def by_an_object_that_came_as_an_argument(matrices):
    managers = Forgiving(), noting([]), contextlib.suppress(LinAlgError), pytest.raises(ValueError)
    return all(under(manager, matrices) for manager in managers)


def forgiveness():
    return Forgiving()


def by_a_maker_that_came_as_an_argument(matrices, make=forgiveness):
    with make():
        invert(matrices)
        return False
    return True


def by_a_stack(matrices):
    with contextlib.ExitStack() as stack:
        stack.enter_context(contextlib.suppress(LinAlgError))
        invert(matrices)
        return False
    return True


@pytest.mark.parametrize(
    "is_caught",
    [
        by_a_handler_further_up,
        by_a_handler_for_everything,
        by_a_bare_handler,
        by_a_handler_that_is_a_variable,
        by_a_handler_around_a_generator,
        by_a_future,
        by_suppress,
        by_a_handler_for_each_item,
        by_a_generator_of_ones_own,
        by_a_class_of_ones_own,
        by_an_object_of_ones_own,
        by_an_object_that_came_as_an_argument,
        by_a_maker_that_came_as_an_argument,
        by_a_stack,
    ],
)
def test_every_way_of_catching_sees_the_error(mesh, is_caught):
    matrices = sk.tile(sk.eye(3), (5000, 1, 1))
    matrices[4321] = 1
    assert is_caught(matrices)


@pytest.mark.parametrize("runner", [[], ["-m", "IPython", "--HistoryManager.enabled=False"]])
def test_a_command_or_a_notebooks_cell_sees_the_error(runner):
    script = (
        "import numpy as np, skerry as sk\n"
        "with sk.Mesh(2):\n"
        "    try: np.linalg.inv(sk.zeros((9, 2, 2)))\n"
        "    except np.linalg.LinAlgError: print('singular')"
    )
    assert "singular" in subprocess.check_output([sys.executable, *runner, "-c", script], text=True)


def test_a_trial_changes_no_bit_and_uses_up_no_draws(mesh):
    def solved():
        rng = sk.random.default_rng(0)
        x = rng.normal(size=(300, 4, 50))
        return np.linalg.solve(x @ x.mT, rng.normal(size=4)).sum(0) + rng.normal(size=4)

    plain = solved()
    with contextlib.suppress(LinAlgError):
        assert solved().to_numpy().tobytes() == plain.to_numpy().tobytes()


def test_a_handler_that_cannot_see_the_error_leaves_it_to_the_read(mesh):
    try:
        inverse = invert(sk.zeros((9, 2, 2)))
    except KeyError:
        pytest.fail("no key was looked up")
    with pytest.raises(LinAlgError):
        inverse.to_numpy()


class Stopwatch(Forgiving):
    def __exit__(self, *_):
        self.has_stopped = True


@contextlib.contextmanager
def timing():
    try:
        yield
    finally:
        pass


def test_so_do_a_guard_that_ends_the_job_and_managers_that_catch_nothing():
    def job(manager):
        with sk.Mesh(1), Stopwatch(), timing(), manager, contextlib.ExitStack() as stack:
            stack.enter_context(timing())
            values = np.linalg.eigvals(sk.zeros((9, 2, 2)) + np.nan)
            reached.append("the read")
            values.to_numpy()

    def guarded():
        try:
            job(Stopwatch())
        except Exception:
            reached.append("the handler")
            raise

    reached = []
    with ThreadPoolExecutor() as pool:  # whose stack has no handler of this test's
        assert isinstance(pool.submit(guarded).exception(), LinAlgError)
    assert reached == ["the read", "the handler"]


def test_a_handler_around_the_mesh_that_carries_on_sees_an_unread_error():
    def job():
        with sk.Mesh(1):
            np.nanargmax(sk.zeros((9, 2)) + np.nan, 0)

    try:
        job()
    except:  # noqa: E722
        return
    pytest.fail("no error was raised")


def test_so_does_one_that_carries_on_after_some_errors_and_raises_others():
    def job():
        try:
            with sk.Mesh(1):
                np.nanargmax(sk.zeros((9, 2)) + np.nan, 0)
        except Exception as error:
            if isinstance(error, ValueError):
                return "caught"
            raise

    with ThreadPoolExecutor() as pool:  # whose stack has no handler of this test's
        assert pool.submit(job).result() == "caught"


def test_looking_for_handlers_keeps_no_array_alive(mesh):
    def job(manager):
        with manager:
            matrices = sk.ones((9, 1, 1))
            alive = weakref.ref(matrices)
            invert(matrices)
            del matrices
            return alive() is None

    assert job(Stopwatch())


def test_and_leaves_a_dictionary_of_variables_whole(mesh, manager=Stopwatch()):  # noqa: B008
    variables = locals()
    with manager:
        invert(sk.ones((9, 1, 1)))
    assert variables["manager"] is manager


def test_and_a_call_at_a_breakpoint_leaves_the_variables_of_the_stopped_function(mesh):
    class Debugger:
        def __call__(self, frame, event, argument):
            if frame.f_code is job.__code__:
                np.linalg.eigvals(sk.ones((9, 1, 1)))
                return self

    def job(manager, depth=10):
        with manager:
            return depth

    before = sys.gettrace()
    sys.settrace(Debugger())
    try:
        assert job(Stopwatch()) == 10
    finally:
        sys.settrace(before)


@pytest.mark.parametrize("function", [np.linalg.inv, np.linalg.cholesky])
def test_a_batch_larger_than_memory_is_still_streamed(tmp_path, function):
    count, path = 2**18, tmp_path / "batch.zarr"  # 128 MiB
    zarr.create_array(path, shape=(count, 8, 8), chunks=(2**11, 8, 8), dtype="f8")
    with sk.Mesh(2, memory_limit="32 MiB", spill=False):
        matrices, total = sk.open_zarr(path) + np.eye(8), None
        with contextlib.suppress(LinAlgError):
            total = float(function(matrices).sum())
    assert total == 8 * count


@pytest.mark.parametrize("order", [1, -1, np.inf, "fro"])
def test_a_singular_matrix_has_an_infinite_condition(mesh, order):
    data = np.stack([np.eye(3) + 1, np.ones((3, 3)), np.full((3, 3), 1e200) + 1e200 * np.eye(3)])
    with np.errstate(all="ignore"):
        expected = np.linalg.cond(data, order)
    np.testing.assert_allclose(np.linalg.cond(sk.asarray(data), order).to_numpy(), expected)


def test_a_power_in_place_is_refused_for_its_type_before_its_exponents_are_looked_at(mesh):
    for xp in np, sk:
        counts = xp.arange(40, dtype="u4")
        with pytest.raises(TypeError, match="cast"):
            try:
                counts **= xp.arange(40) - 1
            except ValueError:
                pytest.fail("NumPy never comes to the negative exponent")
