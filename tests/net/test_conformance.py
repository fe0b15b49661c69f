"""What `net.transport.Transport` promises, held to by every transport on real workers."""

import itertools
import math
import time
import tracemalloc
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np
import psutil
import pytest
import reanalysis
from footprint import Footprint, is_numbered, numbered, shard_bytes

import skerry as sk
from skerry.api.calls import operation
from skerry.plan.steps import Task
from skerry.units import GiB, MiB

SETTINGS = [(t, *own) for t in ("tcp", "mpi") for own in ((1, True), (2, True), (2, False))]
SIZES = [1, 7, 2048, 2049, 65_536, 65_537, 2**18, 2**18 + 1, 3 * MiB + 1]  # around each limit


@pytest.fixture(scope="module", params=SETTINGS, ids=str)
def linked(request: pytest.FixtureRequest) -> Iterator[sk.Mesh]:
    transport, machines, encrypt = request.param
    mesh = sk.Mesh((2, 2), machines=machines, transport=transport, encrypt=encrypt, shard_above=0)
    yield mesh
    mesh.close()


@operation
def on_every_rank(mesh: sk.Mesh, function: Callable[..., Any], *arguments: Any) -> dict[int, Any]:
    def task(worker: Any, _: object) -> None:
        worker.reply = function(worker, *arguments)

    return mesh._program.ask(Task(task, replies=True))


def everyone_to_everyone(worker: Any, sizes: list[int]) -> bool:
    def data(sender: int, receiver: int, index: int) -> np.ndarray:
        rng = np.random.default_rng([sender, receiver, index])
        return rng.integers(0, 256, sizes[index], np.uint8)

    rank = worker.rank
    pairs = [(p, k) for k in range(len(sizes)) for p in range(math.prod(worker.mesh)) if p != rank]
    receives = [(peer, np.empty(sizes[k], np.uint8)) for peer, k in pairs]
    worker.transfer([(peer, data(rank, peer, k)) for peer, k in pairs], receives)
    return all((got == data(p, rank, k)).all() for (p, k), (_, got) in zip(pairs, receives))


def test_messages_of_every_size_arrive_whole_and_in_order(linked: sk.Mesh) -> None:
    replies = on_every_rank(linked, everyone_to_everyone, SIZES + SIZES[::-1] + [8] * 40)
    assert replies == dict.fromkeys(range(4), True)


def offering(worker: Any, sizes: list[int]) -> bool:
    """Ranks 0 and 1 offer more than any kernel would take, to peers that are not yet listening."""
    everyone_to_everyone(worker, [1])
    rng, right = np.random.default_rng(0), True
    messages = [rng.integers(0, 256, (size, 2), np.uint8)[:, 0] for size in sizes]
    for sender, receiver in (0, 3), (1, 0):
        if worker.rank == sender:
            left = itertools.dropwhile(lambda data, to=receiver: worker.offer(to, data), messages)
            worker.transfer([(receiver, data.copy()) for data in left], ())
        elif worker.rank == receiver:
            time.sleep(0.05)
            worker.transfer((), got := [(sender, np.empty(size, np.uint8)) for size in sizes])
            right = all((data == want).all() for (_, data), want in zip(got, messages))
    return right


def test_what_was_offered_arrives_once_however_much_was_taken(linked: sk.Mesh) -> None:
    assert all(on_every_rank(linked, offering, [*SIZES, 12 * MiB, 5]).values())


def insisting(worker: Any, size: int) -> bool:
    """Rank 0 offers one long message again and again, while rank 3 takes it."""
    everyone_to_everyone(worker, [1])
    data = np.random.default_rng(0).integers(0, 256, size, np.uint8)
    if worker.rank == 0 and not any(worker.offer(3, data) or time.sleep(0.001) for _ in range(20)):
        worker.transfer([(3, data)], ())
    if worker.rank == 3:
        worker.transfer((), [(0, got := np.empty_like(data))])
    return everyone_to_everyone(worker, [5]) and (worker.rank != 3 or bool((got == data).all()))


@pytest.mark.parametrize("size", [9 * MiB + 1, 70 * MiB])
def test_an_offer_goes_on_from_where_it_stopped(linked: sk.Mesh, size: int) -> None:
    assert all(on_every_rank(linked, insisting, size).values())


def stream(worker: Any, size: int, count: int, pause: float) -> bool | None:
    """Ranks 1 and 3 are slow to receive, and every sender overwrites its buffer at once."""
    buffer, right = np.zeros(size, np.uint8), True
    if worker.rank == 0:
        for k in range(count):
            buffer[...] = k % 251
            worker.transfer([(1, buffer), (3, buffer)], ())
        buffer[...] = 255
    elif worker.rank == 2:
        time.sleep(pause)
        worker.transfer([(1, buffer), (3, buffer)], ())
    else:
        worker.transfer((), [(2, buffer)])  # waiting here lets a library take in what it is sent
        for k in range(count):
            worker.transfer((), [(0, buffer)])
            right = right and buffer[0] == buffer[-1] == k % 251
    return bool(right)


@pytest.mark.measured
@pytest.mark.parametrize(("size", "count"), [(2000, 4000), (200_000, 100)])
def test_a_slow_receiver_holds_up_its_sender(linked: sk.Mesh, size: int, count: int) -> None:
    on_every_rank(linked, stream, size, 40, 0)
    with Footprint(linked) as cost:
        assert all(on_every_rank(linked, stream, size, count, 0.5).values())
    assert cost.added < 4 * MiB


def one_message(worker: Any, size: int) -> bool | None:
    if worker.rank == 0:
        data = np.zeros(size, np.uint8)
        data[:: MiB - 1] = 7
        worker.transfer([(3, data)], ())
    if worker.rank == 3:
        worker.transfer((), [(0, data := np.ones(size, np.uint8))])
        return bool(
            (data[:: MiB - 1] == 7).all() and np.count_nonzero(data) == -(-size // (MiB - 1))
        )
    return None


def test_one_long_message(linked: sk.Mesh, thorough: bool) -> None:
    assert on_every_rank(linked, one_message, 2 * GiB + 5 if thorough else 16 * MiB) == {3: True}


def wait_for_rank_0(worker: Any, seconds: float) -> float:
    start, others = time.process_time(), range(1, 4)
    if worker.rank:
        worker.transfer((), [(0, np.empty(1))])
    else:
        time.sleep(seconds)
        worker.transfer([(peer, np.ones(1)) for peer in others], ())
    return time.process_time() - start


def test_waiting_and_idle_workers_do_not_spin(linked: sk.Mesh) -> None:
    assert max(on_every_rank(linked, wait_for_rank_0, 1.0).values()) < 0.1
    workers = [psutil.Process(worker.pid) for worker in linked.workers]
    workers += [child for worker in workers for child in worker.children(recursive=True)]
    before = sum(sum(worker.cpu_times()[:2]) for worker in workers)
    time.sleep(0.5)
    assert sum(sum(worker.cpu_times()[:2]) for worker in workers) - before < 0.1


@pytest.mark.measured
def test_the_memory_bound_holds(linked: sk.Mesh) -> None:
    rows, columns = (sk.Shard(0), sk.Shard(0)), (sk.Shard(1), sk.Shard(1))
    with linked.as_default():
        x = numbered((4099, 4001), rows)
        with Footprint(linked) as kept:
            y = x.redistribute(columns)
        assert kept.added < shard_bytes(y) + 4 * MiB
        del y
        with Footprint(linked) as donated:
            x = x.redistribute(columns, donate=True)
        assert donated.added < 0.5 * shard_bytes(x)
        assert is_numbered(x)


def job_bits() -> dict[str, bytes]:
    results = reanalysis.run(sk, **reanalysis.inputs(sk, "tiny", seed=2))
    return {name: x.to_numpy().tobytes() for name, x in results.items()}


def test_the_main_job_gives_the_same_bits(linked: sk.Mesh, meshes: Any) -> None:
    with linked.as_default():
        got = job_bits()
    with meshes((2, 2)).as_default():
        assert got == job_bits()


def out_of_step(worker: Any, how: str) -> None:
    if worker.rank == 0:
        worker.sequence += how == "sequence"
        worker.fingerprint += how == "fingerprint"
        worker.transfer([(1, np.ones({"longer": 9, "shorter": 7}.get(how, 8)))], ())
    else:
        worker.transfer((), [(0, np.empty(8))])


@pytest.mark.parametrize("transport", ["tcp", "mpi"])
@pytest.mark.parametrize("how", ["sequence", "fingerprint", "longer", "shorter"])
@pytest.mark.parametrize("machines", [1, 2])
def test_a_message_that_was_not_expected_is_an_error(
    transport: Any, how: str, machines: int
) -> None:
    mesh = sk.Mesh(2, transport=transport, machines=machines)
    with mesh, pytest.raises(sk.MeshError, match="out of step"):
        on_every_rank(mesh, out_of_step, how)


def grouped_differently(worker: Any, sizes: list[int]) -> bool:
    """Even ranks pass each message in a call of its own, and their partners all in one."""
    peer = worker.rank ^ 1
    sends = [(peer, np.full(size, worker.rank + k, np.uint8)) for k, size in enumerate(sizes)]
    receives = [(peer, np.empty(size, np.uint8)) for size in sizes]
    if worker.rank % 2:
        worker.transfer(sends, receives)
    else:
        for send in sends:
            worker.transfer([send], ())
        for receive in receives:
            worker.transfer((), [receive])
    return all((got == peer + k).all() for k, (_, got) in enumerate(receives))


def test_two_ranks_need_not_group_their_messages_alike(linked: sk.Mesh) -> None:
    replies = on_every_rank(linked, grouped_differently, SIZES[::-1] + SIZES)
    assert replies == dict.fromkeys(range(4), True)


def one_to_all(worker: Any) -> Any:
    """Rank 0 gives the most that it allocated. The others are late, so its sockets fill."""
    everyone_to_everyone(worker, [1])
    data = np.random.default_rng(0).integers(0, 256, 16 * MiB + 5, np.uint8)
    if worker.rank:
        time.sleep(0.3)
        worker.transfer((), [(0, got := np.empty_like(data))])
        return bool((got == data).all())
    tracemalloc.start()
    worker.transfer([(peer, data) for peer in range(1, math.prod(worker.mesh))], ())
    peak = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    return peak


@pytest.mark.parametrize(("transport", "encrypt"), [("tcp", True), ("tcp", False), ("mpi", True)])
def test_a_buffer_that_goes_to_many_machines_is_not_sealed_for_all_at_once(
    transport: Any, encrypt: bool
) -> None:
    with sk.Mesh(13, machines=13, transport=transport, encrypt=encrypt) as mesh:
        replies = on_every_rank(mesh, one_to_all)
    assert replies.pop(0) < 2.75 * MiB
    assert replies == dict.fromkeys(range(1, 13), True)
