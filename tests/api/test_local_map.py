import functools
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import skerry as sk
from skerry import Partial, Replicate, Shard

COPIED = (Replicate(), Replicate())
GRID = (Shard(0), Shard(1))


def noise(*shape):
    rng = np.random.default_rng(sum(shape))
    return rng.standard_normal(shape) * 10.0 ** rng.integers(-8, 8, shape)


@pytest.mark.parametrize("length", [0, 1, 7, 700_001])
@pytest.mark.parametrize("axis", [0, 1, None])
def test_reductions_fold_in_coordinate_order(mesh, length, axis):
    data = noise(2, 3, length)
    x = sk.asarray(data, placements=GRID)
    terms = data.reshape(6, 1, 1, length) if axis is None else np.split(data, (2, 3)[axis], axis)
    expected = functools.reduce(np.add, terms)
    axes = (0, 1) if axis is None else (axis,)
    whole, parts = sk.local_map(
        lambda comm, s: (comm.all_reduce(s, axis=axis), comm.reduce_scatter(s, axis=axis, dim=2)),
        x,
        placements=[
            [other if a in axes else Shard(a) for a in (0, 1)] for other in (Replicate(), Shard(2))
        ],
    )
    np.testing.assert_array_equal(whole.to_numpy(), expected, strict=True)
    np.testing.assert_array_equal(parts.to_numpy(), expected, strict=True)


@pytest.mark.parametrize("shape", [(1, 2), (7, 5), (0, 4), (301, 407)])
def test_gather_and_all_to_all_with_uneven_and_empty_shards(mesh, shape):
    data = noise(*shape)
    x = sk.asarray(data, placements=GRID)
    rows = x.redistribute((Replicate(), Shard(0)))
    for fn, source, placements in [
        (lambda comm, s: comm.all_gather(s, axis=0), x, (Replicate(), Shard(1))),
        (lambda comm, s: comm.all_gather(s, axis=1, dim=1), x, (Shard(0), Replicate())),
        (lambda comm, s: comm.all_to_all(s, axis=1, split_dim=1), rows, (Replicate(), Shard(1))),
    ]:
        found = sk.local_map(fn, source, placements=placements)
        assert found.placements == placements
        np.testing.assert_array_equal(found.to_numpy(), data, strict=True)


def test_results_of_any_length_and_ranks(mesh):
    found = sk.local_map(
        lambda comm, k: np.full(comm.rank % 3, k * comm.rank), 10, placements=(Shard(0), Shard(0))
    )
    assert (found + 1).to_numpy().tolist() == [11, 21, 21, 41, 51, 51]
    total = sk.local_map(lambda comm: comm.rank, placements=(Partial(), Partial()))
    assert int(total) == 15


def test_partials_are_reduced_and_cuts_made_equal_first(mesh):
    data = np.arange(60.0).reshape(5, 12)
    partial = sk.asarray(data, placements=(Partial(), Shard(1)))[:, 5:]
    even = sk.asarray(data[:, 5:], placements=(Replicate(), Shard(1)))
    found = sk.local_map(lambda _, a, b: a * b, partial, even, placements=even.placements)
    np.testing.assert_array_equal(found.to_numpy(), data[:, 5:] ** 2)


def test_collectives_take_their_options_by_position(mesh):
    def model(comm, s):
        part = comm.reduce_scatter(comm.all_reduce(s, 0, "max"), 0, "min", 1)
        return comm.all_gather(comm.all_to_all(part, 0, 2, 1), 0, 2)

    x = sk.asarray(data := noise(3, 4, 6), placements=COPIED)
    np.testing.assert_array_equal(sk.local_map(model, x, placements=COPIED).to_numpy(), data)


def test_the_function_cannot_change_a_value(mesh):
    def meddle(comm, shard):
        for attempt in (lambda: shard.fill(0), lambda: shard.setflags(write=True)):
            try:
                attempt()
            except ValueError:
                continue
            raise AssertionError("the shard is writable")
        kept = vars(functools).setdefault("kept_by_a_test", np.zeros(2))
        kept += 1
        return shard, kept

    x = sk.asarray(data := noise(5, 7), placements=GRID)
    same, first = sk.local_map(meddle, x, placements=[GRID, COPIED])
    _, second = sk.local_map(meddle, x, placements=[GRID, COPIED])
    same[...] = 0
    np.testing.assert_array_equal(x.to_numpy(), data)
    assert (second - first).to_numpy().tolist() == [1, 1]


def test_an_error_in_an_operand_leaves_the_mesh_usable(mesh):
    bad = sk.linalg.inv(sk.zeros((1, 2, 2)))[0]
    with pytest.raises(np.linalg.LinAlgError):
        sk.local_map(lambda _, s: np.linalg.inv(s), bad, placements=COPIED)
    with pytest.raises(ValueError, match="needs 2 placements"):
        sk.local_map(lambda _: 1, placements=(Replicate(),))
    assert int(sk.local_map(lambda comm: comm.all_reduce(1), placements=COPIED)) == 6


def spin(seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        sum(range(20_000))
        time.sleep(0.005)


def usual(comm, s):
    return comm.all_gather(comm.all_reduce(s, axis=0), axis=0)


def swallowing(comm, s):
    try:
        return comm.all_gather(s, axis=0)
    except Exception:
        return s


ODD_ONES_OUT = {
    "order": (lambda c, s: c.all_reduce(c.all_gather(s, axis=0), axis=0), "3: called all_gather"),
    "shape": (lambda c, s: usual(c, s.reshape(3, 2)), r"3: called all_reduce\(float64\[3, 2\]"),
    "dtype": (lambda c, s: usual(c, s.view(np.int64)), r"3: called all_reduce\(int64"),
    "axis": (lambda c, s: c.all_reduce(s, axis=1), r"3: called all_reduce\(.*axis=1"),
    "skipped": (lambda c, s: c.all_reduce(s, axis=0), "(?s)number 2.*rank 3: returned.*all_gather"),
    "extra": (lambda c, s: usual(c, usual(c, s)), "(?s)number 3.*rank 3: called.*returned"),
    "raised": (
        lambda c, s: c.all_reduce(s, axis=0)[9],
        "(?s)rank 3, after.*all_reduce.*IndexError",
    ),
    "caught": (swallowing, "3: called all_gather"),
    "late": (lambda c, s: spin(600), "after 4 s rank 3 had not reached"),
    "copies": (lambda c, s: usual(c, s) + 1, "(?s)declared replicated.*rank 3: hash"),
    "result": (lambda c, s: usual(c, s)[1:], r"(?s)do not fit.*rank 3: returned float64\[3, 3\]"),
}


def test_every_mismatch_fails_the_mesh_and_says_who_did_what():
    def check(case):
        odd, message = ODD_ONES_OUT[case]
        with sk.Mesh((2, 2), machines=1 + (case == "raised")) as mesh:
            x = sk.ones((2, 3), device=mesh)
            with pytest.raises(sk.MeshError, match=message) as caught:
                sk.local_map(
                    lambda comm, s: (odd if comm.rank == 3 else usual)(comm, s),
                    x,
                    placements=COPIED,
                    timeout=4 if case == "late" else 600,
                )
            assert f"while running {__file__}" in str(caught.value)
            with pytest.raises(sk.MeshError):
                x.to_numpy()

    with ThreadPoolExecutor(4) as pool:
        list(pool.map(check, ODD_ONES_OUT))


def test_the_timeout_is_only_for_collectives(mesh):
    found = sk.local_map(
        lambda comm: spin(2 * (comm.rank == 4)) or 1, placements=COPIED, timeout=0.1
    )
    assert int(found) == 1


def test_collectives_of_several_rounds_join_uneven_parts():
    def part(rank):
        return np.arange(3.0 * (5, 400_000, 700_001)[rank]).reshape(3, -1) + rank

    def model(comm):
        whole = np.concatenate([part(rank) for rank in range(3)], axis=1)
        gathered = comm.all_gather(part(comm.rank), dim=1)
        row = comm.all_to_all(part(comm.rank), split_dim=0, concat_dim=1)
        return np.array([(gathered == whole).all() and (row == whole[comm.rank]).all()])

    with sk.Mesh(3, machines=2):
        assert sk.local_map(model, placements=(sk.Shard(0),)).to_numpy().all()


def test_a_short_timeout_holds_on_a_mesh_that_recovers():
    """Such a mesh takes 6 s to rule out a cut link, and the late rank has come by then."""

    def late(comm):
        spin(4.5 * comm.rank)
        return comm.all_reduce(np.ones(()))

    failure = pytest.raises(sk.MeshError, match=r"after 0\.5 s rank 1 had not reached")
    with sk.Mesh(2, machines=2, on_failure="recover"), failure:
        float(sk.local_map(late, placements=(sk.Replicate(),), timeout=0.5))
