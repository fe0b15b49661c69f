"""What cannot fit is refused beforehand, and what is dropped is freed."""

import gc
import sys
from collections.abc import Callable, Iterator

import numpy as np
import pytest
from footprint import Footprint, is_numbered, numbered, shard_bytes

import skerry as sk
from skerry.driver.passes import schedule
from skerry.units import GiB, MiB
from tests.support.stores import begun

S0, S1, R, P = sk.Shard(0), sk.Shard(1), sk.Replicate(), sk.Partial("sum")


@pytest.mark.parametrize(
    ("attempt", "words"),
    [
        (
            lambda x: x.redistribute((R, R)),
            r"needs 2\.7\d TiB.*96\.0 GiB.*shard it on every mesh axis",
        ),
        (lambda x: x.to_numpy(), r"needs 2\.7\d TiB.*limit is.*would fit"),
        (lambda x: sk.concat([x] * 20), r"needs 114\.1 GiB.*96\.0 GiB.*times the workers"),
    ],
)
def test_3_tb_is_refused_with_the_figures(attempt: Callable[..., object], words: str) -> None:
    with sk.Mesh((16, 32), dry_run=True, sandbox=False, memory_limit=96 * GiB, spill=False) as mesh:
        x = sk.zeros((50, 50, 8640, 17280))
        before = mesh.stats()
        with pytest.raises(sk.PlanError, match=words):
            attempt(x)
        assert mesh.stats() == before


def test_a_refusal_runs_nothing_and_donating_makes_room() -> None:
    with sk.Mesh((2, 2), memory_limit=50 * MiB, spill=False) as mesh:
        x = sk.arange(2.0**24).reshape(4096, 4096)  # 32 MiB a worker
        before = mesh.stats()
        words = r"memory_limit is 50\.0 MiB \(52428800 bytes\)"
        for placements in [(R, R), (P, S1)]:
            with pytest.raises(sk.PlanError, match=words):
                x.redistribute(placements, donate=True)
        # Whether this one fits depends on whether `x` is dropped, which its own line cannot know.
        both = x.redistribute((S1, S1))
        for use in (mesh.wait, both[0].to_numpy):
            with pytest.raises(sk.PlanError, match=rf"(?s){words}.*both = x.redistribute"):
                use()
        del both, use
        assert mesh.stats() == before
        x = x.redistribute((S1, S1), donate=True)
        assert float(x[4095, 1]) == 4095 * 4096 + 1
        assert mesh.stats().peak_bytes <= 50 * MiB


def test_a_donation_refused_at_its_second_step_leaves_the_books_right() -> None:
    with sk.Mesh((2, 2), dry_run=True, sandbox=False, memory_limit=100 * MiB, spill=False) as mesh:
        x = sk.ones((4096, 4096), placements=(S0, P))
        before = mesh.stats()
        with pytest.raises(sk.PlanError):
            x.redistribute((R, R), donate=True)
        assert mesh.stats() == before
        del x
        assert mesh.stats().held_bytes == 0


def test_donating_makes_no_room_while_another_array_shares_the_memory() -> None:
    with sk.Mesh((2, 2), dry_run=True, sandbox=False, memory_limit=50 * MiB, spill=False) as mesh:
        x = sk.ones((4096, 4096))
        mesh.wait()
        for sharer in (x.T, x.copy()):
            with pytest.raises(sk.PlanError):
                moved = sharer.redistribute((S1, S1), donate=True)  # noqa: F841
                mesh.wait()


@pytest.mark.measured
def test_a_dropped_array_goes_back_to_the_system(roomy: sk.Mesh) -> None:
    x = numbered((4096, 4096), (S0, S1))
    shard = shard_bytes(x)
    with Footprint(roomy) as cost:
        del x
    assert cost.kept < -0.9 * shard


def written(x: sk.Array) -> sk.Array:
    x[1:3] += 0
    return x


TURNS: dict[str, Callable[[sk.Array], sk.Array]] = {
    "arithmetic": lambda x: x * 1 + 0,
    "reversal": lambda x: x[::-1][::-1],
    "views": lambda x: x.T.T[...],
    "reshapes": lambda x: x.reshape(-1).reshape(x.shape),
    "rolls": lambda x: sk.roll(sk.roll(x, 1, 0), -1, 0),
    "moves": lambda x: x.redistribute((S1, S0)).redistribute((S0, S1), donate=True),
    "writes": written,
}


@pytest.fixture
def fresh() -> Iterator[sk.Mesh]:
    """On a shared mesh, a long loop has the lineage cut for all the steps of earlier tests."""
    with sk.Mesh((2, 3), shard_above=0, machines=2) as mesh:
        yield mesh


@pytest.mark.measured
@pytest.mark.parametrize("name", TURNS)
def test_a_long_loop_stays_flat(fresh: sk.Mesh, name: str, thorough: bool) -> None:
    turns = 50_000 if thorough else 1000  # of two operations or more
    x = numbered((12, 18), (S0, S1))

    def loop(count: int) -> tuple[int, int]:
        nonlocal x
        for _ in range(count):
            x = TURNS[name](x)
        held = fresh.stats().held_bytes
        schedule.known.clear()  # which has a bound of its own
        gc.collect()
        return held, sys.getallocatedblocks()

    held, blocks = loop(200)
    with Footprint(fresh) as cost:
        held_later, blocks_later = loop(turns)
    assert held_later <= held
    assert blocks_later - blocks < 1000  # one object left by each turn would reach this
    assert cost.added < 2 * MiB
    assert is_numbered(x)


def test_an_array_that_fits_can_be_saved(tmp_path) -> None:
    """Its shard is 60% of the limit, and its cuts are not those of the saved chunks."""
    with sk.Mesh(
        (2, 2), memory_limit=150 * MiB, store=begun(tmp_path.as_uri()), spill=False
    ) as mesh:
        x = sk.random.default_rng(0).random((365, 180, 720))
        total = float(x.sum())
        sk.save(x, "a")
        assert mesh.stats().peak_bytes <= 150 * MiB
        del x
        assert float(sk.load("a").sum()) == total


@pytest.mark.measured
@pytest.mark.parametrize(
    "summary",
    [
        lambda xp, x: xp.median(xp.roll(x, 1, 1), axis=0),
        lambda xp, x: xp.sum(x.T.reshape(2048, -1), axis=0),
    ],
    ids=["roll", "reshape"],
)
def test_a_view_that_must_be_gathered_is_gathered_a_tile_at_a_time(roomy, summary) -> None:
    """Each tile copied a whole shard, which no schedule had counted."""
    x = numbered((640, 32768), (S1, S1))
    with Footprint(roomy) as cost:
        found = summary(sk, x)
    assert cost.added < shard_bytes(x) / 2
    assert np.array_equal(found, summary(np, np.arange(float(x.size)).reshape(x.shape)))


def test_one_element_can_be_written() -> None:
    with sk.Mesh((2, 2), memory_limit=50 * MiB, spill=False) as mesh:
        x = sk.random.default_rng(0).random((4000, 4000))  # 31 MiB a worker
        mesh.wait()
        expected = x[:2].to_numpy()
        x[0, 0] = expected[0, 0] = 7
        assert (x[:2].to_numpy() == expected).all()
        assert mesh.stats().peak_bytes < 1.1 * shard_bytes(x)
