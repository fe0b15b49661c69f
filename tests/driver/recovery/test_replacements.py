"""Only a lost machine's work is done again, with the same bits. What cannot be, restarts all."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psutil
import pytest
import reanalysis

import skerry as sk
from skerry.cluster import coordinator, history, local, session
from skerry.cluster.failover import epoch, state_machine, states, stragglers
from skerry.driver.recovery import baselines, checkpoints
from skerry.io.store import saving
from skerry.system import beneath, linux
from tests.driver.recovery.test_blows import ROWS, bits, lose, recovering, restarted, start, stir
from tests.driver.recovery.test_blows import calm as calm_run
from tests.support.faults import paused, signal_all
from tests.support.stores import begun
from tests.worker.test_fetching import diffused

_calm = {}


def calm(turns, ranks=4):
    return _calm.get((turns, ranks)) or _calm.setdefault((turns, ranks), calm_run(turns, ranks))


@pytest.fixture(autouse=True)
def nothing_by_the_clock(monkeypatch):
    monkeypatch.setattr(baselines, "_MOST_BYTES", -1)
    monkeypatch.setattr("skerry.driver.recovery.policy._SMALL_CHECKPOINT_EVERY", 1e9)
    monkeypatch.setattr(stragglers, "_WORTH_A_TRIAL", 1e9)
    monkeypatch.setattr(state_machine, "_REPLACEMENT_WAIT", 60)


def until(condition):
    give_up = time.monotonic() + 120
    while not condition():
        assert time.monotonic() < give_up
        time.sleep(0.01)


def machine_of(mesh, machine):
    workers = [psutil.Process(x.pid) for x in mesh.workers if x.machine == machine]
    return [workers[0].parent(), *workers]


def cases(mesh):
    return list(mesh._supervisor.current.failover.replacements)


def paths(mesh):
    return mesh.recovery_counts["successors"], mesh.recovery_counts["restarts"]


def once_sent(mesh, monkeypatch, module, function, act):
    """`act` is called in the driver, just before the first batch that has this task is sent."""
    submit, words = mesh._supervisor.submit, (module.encode(), function.encode())

    def acting(batch, payloads=()):
        if all(word in batch for word in words):
            monkeypatch.setattr(mesh._supervisor, "submit", submit)
            act()
        submit(batch, payloads)

    monkeypatch.setattr(mesh._supervisor, "submit", acting)


@pytest.mark.parametrize(("ranks", "machines", "sharers"), [(4, 4, 1), (6, 3, 1), (6, 3, 2)])
def test_machines_are_lost_one_after_another(monkeypatch, ranks, machines, sharers):
    monkeypatch.setattr(local, "SHARERS", sharers)
    with recovering(ranks, machines) as mesh:
        x = stir(start(), 2)
        for count, machine in enumerate((1, 0, 1), 1):
            before = mesh.workers
            lose(mesh, machine)
            x = stir(x, 2)
            assert restarted(before, mesh) == [machine] and mesh.recoveries == count
        assert len({x.machine for x in mesh.workers}) == machines + 2 * (sharers - 1)
        assert paths(mesh) == (3, 0) and bits(x) == calm(8, ranks)


@pytest.mark.parametrize("dtype", [np.longdouble, np.clongdouble])
def test_the_padding_of_long_doubles_is_not_compared(dtype):
    def littered(comm, shard):
        """Its padding is its process's own, as that of fresh memory may be."""
        result = shard + 1
        result.view(np.uint8).reshape(-1, 16)[:, 10:] = list(os.getpid().to_bytes(6))
        return result

    data = np.arange(680).astype(dtype).reshape(17, 40)
    if np.finfo(np.longdouble).nmant != 63:
        pytest.skip("long doubles have no padding here")
    with recovering(3, 3, shard_above=0, pure=True) as mesh:
        x = sk.local_map(littered, sk.asarray(data, placements=ROWS), placements=ROWS)
        columns = x.redistribute((sk.Shard(1),)).persist(copy=False)
        whole = x.redistribute((sk.Replicate(),)).persist(copy=False)
        sums = [(x + k).sum(0).redistribute((sk.Replicate(),)) + 1 for k in range(3)]
        mesh.wait()
        lose(mesh, 1)
        for k, total in enumerate(sums):
            np.testing.assert_array_equal(total.to_numpy(), (data + 1 + k).sum(0) + 1)
        np.testing.assert_array_equal((columns + whole + x).to_numpy(), 3 * (data + 1))
        assert paths(mesh) == (1, 0)


def test_most_machines_are_lost_together():
    with recovering() as mesh:
        x, before = stir(start(), 2), mesh.workers
        signal_all([x for k in range(3) for x in machine_of(mesh, k)], signal.SIGKILL)
        assert bits(stir(x)) == calm(3)
        assert restarted(before, mesh) == [0, 1, 2] and paths(mesh) == (3, 0)


def test_a_successor_is_told_of_the_disks_that_were_lost_with_its_own(tmp_path, monkeypatch):
    def frame(message, real=coordinator.frame):
        told.append(set(getattr(message, "lost_disks", ())))
        return real(message)

    told = []
    monkeypatch.setattr(coordinator, "frame", frame)
    with recovering(store=begun(tmp_path), deadline=25) as mesh:
        x = stir(start(), 2)
        with paused(machine_of(mesh, 1) + machine_of(mesh, 2)):
            until(lambda: any(disks >= {"machine-1", "machine-2"} for disks in told))
        assert bits(stir(x)) == calm(3)


@pytest.mark.parametrize(("fan_out", "machines"), [(2, (3, 0, 2)), (1, (1, 3, 0))])
def test_below_another_machine_and_above_others(monkeypatch, fan_out, machines):
    monkeypatch.setattr(session, "FAN_OUT", fan_out)
    with recovering() as mesh:
        x = stir(start(), 2)
        for count, machine in enumerate(machines, 1):
            before = mesh.workers
            lose(mesh, machine)
            x = stir(x, 2)
            assert paths(mesh) == (count, 0) and restarted(before, mesh) == [machine]
        assert bits(x) == calm(8)


def test_a_machine_is_lost_together_with_one_below_it(monkeypatch):
    monkeypatch.setattr(session, "FAN_OUT", 2)
    with recovering() as mesh:
        x, victims = stir(start(), 2), machine_of(mesh, 0) + machine_of(mesh, 3)
        signal_all(victims, signal.SIGSTOP)
        signal_all(victims, signal.SIGKILL)
        assert bits(stir(x)) == calm(3) and mesh.recoveries == 1


def test_answers_that_a_silent_machine_never_passed_up_are_given_again(monkeypatch):
    def stop_the_top(comm, shard):
        comm.all_reduce(1)
        if comm.rank == 3:
            os.kill(top, signal.SIGSTOP)
        return shard + 1

    monkeypatch.setattr(session, "FAN_OUT", 2)
    with recovering(deadline=5) as mesh:
        top, before = machine_of(mesh, 0)[0].pid, mesh.workers
        x = sk.local_map(stop_the_top, sk.asarray(np.arange(4), placements=ROWS), placements=ROWS)
        assert x.to_numpy().tolist() == [1, 2, 3, 4]
        assert 0 in restarted(before, mesh) and not mesh.recovery_counts["restarts"]


def test_a_worker_above_others_dies_alone_and_then_again_after_a_restart(monkeypatch):
    monkeypatch.setattr(session, "FAN_OUT", 2)
    with recovering() as mesh:
        x = stir(start(), 2)
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        x = stir(x, 2)
        assert paths(mesh) == (1, 0)
        mesh._supervisor.current.fail("a test has asked for a restart")
        x = stir(x, 2)
        os.kill(mesh.workers[0].pid, signal.SIGKILL)
        assert bits(stir(x, 2)) == calm(8) and paths(mesh) == (2, 1)


def test_a_false_alarm_only_ends_the_successor():
    with recovering(deadline=25) as mesh:
        x, before = stir(start(), 2), mesh.workers
        with paused(machine_of(mesh, 2)):
            until(lambda: cases(mesh))
        until(lambda: not cases(mesh))
        assert bits(stir(x)) == calm(3) and mesh.workers == before and not mesh.recoveries
        assert mesh.recovery_counts["false alarms"]


@pytest.mark.parametrize("is_whole_machine", [True, False])
def test_a_paused_worker_that_wakes_in_a_save_changes_nothing(
    tmp_path, monkeypatch, is_whole_machine
):
    monkeypatch.setattr(local._StandIns, "dismiss", lambda *_: None)  # as if out of reach
    with recovering(store=begun(tmp_path), deadline=5) as mesh:
        x, before = stir(start(), 2), mesh.workers
        old = machine_of(mesh, 2)[not is_whole_machine :]
        once_sent(mesh, monkeypatch, "chunks", "write", lambda: signal_all(old, signal.SIGSTOP))
        sk.save(x[:, None] + sk.zeros((20, 1)), "x")
        signal_all(old, signal.SIGCONT)
        assert bits(stir(x)) == calm(3) and bits(sk.load("x")[:, 7]) == calm(2)
        assert 2 in restarted(before, mesh) and not mesh.recovery_counts["restarts"]


def test_a_save_that_loses_a_machine_and_its_disk_has_two_copies(tmp_path, monkeypatch):
    def files(folder):
        return [x.relative_to(folder) for x in folder.glob("versions/*/*/c*") if x.is_file()]

    def strike():
        until(lambda: len({x for k in range(4) for x in files(tmp_path / f"machine-{k}")}) > 2)
        staged_writes.extend(x.name for x in (tmp_path / "machine-0/versions").iterdir())
        (tmp_path / "gone").touch()
        with beneath.opened(None, str(tmp_path)) as folder:  # or its server could make a blank one
            linux.exchange(folder, "machine-3", folder, "gone")
        signal_all(old, signal.SIGKILL)

    with recovering(store=begun(tmp_path), deadline=25) as mesh:
        x, old, staged_writes = (
            stir(start(), 2)[:, None] + sk.zeros((20, 1)),
            machine_of(mesh, 3),
            [],
        )
        once_sent(mesh, monkeypatch, "chunks", "write", lambda: signal_all(old, signal.SIGSTOP))
        (striker := threading.Thread(target=strike)).start()
        sk.save(x, "x")
        striker.join()
        copies = [x for k in range(3) for x in files(tmp_path / f"machine-{k}")]
        assert min(map(copies.count, copies)) >= 2 and {x.parts[1] for x in copies} == {
            *staged_writes
        }
        assert bits(sk.load("x")[:, 7]) == calm(2) and paths(mesh) == (1, 0)


@pytest.mark.parametrize(("rows", "harm"), [(1, ""), (20, ""), (20, "a bit"), (20, "another file")])
def test_a_successor_sends_no_file_that_its_peer_has_whole(tmp_path, rows, harm):
    def die_once_written():
        from skerry.io.store.disks import hedged_client
        from skerry.io.store.writing import FileWriter

        def write(file, real=FileWriter.write):
            is_written, key = real(file), file._job.saved.key(file._index)
            if file.homes[0] == "machine-3" and not note.exists():
                copy = tmp_path / "store" / file.holders[file.holders[0] == "machine-3"]
                data = bytearray((copy := copy / "versions" / key).read_bytes())
                data[100] ^= bool(harm)
                while harm == "another file" and not (others := list(finished_files(copy.name))):
                    time.sleep(0.01)
                copy.write_bytes(others[0].read_bytes() if harm == "another file" else data)
                os.link(copy, note)
                os.kill(os.getpid(), signal.SIGKILL)
            return is_written

        def one_at_a_time(file):
            with lock:
                return write(file)

        FileWriter.write, lock = one_at_a_time, threading.Lock()
        hedged_client._LEAST_PATIENCE = (
            30.0  # Or on a busy computer a file might go around its home.
        )

    def finished_files(but=""):
        found = tmp_path.glob("store/*/versions/*/*/c.*")
        return (x for x in found if x.name != but and not x.name.endswith("draft"))

    note = tmp_path / "note"
    with recovering(store=begun(tmp_path / "store"), setup=die_once_written) as mesh:
        sk.save(stir(start(), 2)[:, None] + sk.zeros((rows * 3, 1)), "x")
        assert paths(mesh) == (1, 0) and note.stat().st_nlink == (1 if harm else 2)
        assert mesh.recovery_counts["kept copies"] == (0 if harm else 1)
        contents = [x.read_bytes() for x in finished_files()]
        assert {*map(contents.count, contents)} == {2} and bits(sk.load("x")[:, 2]) == calm(2)


def test_a_save_is_not_begun_again_for_files_that_the_lost_worker_had_put_elsewhere(tmp_path):
    def die_with_strays():
        from skerry.io.store.writing import FileWriter

        def write(file, real=FileWriter.write):
            is_written, key = real(file), file._job.saved.key(file._index)
            with lock:
                if file.homes[0] == "machine-3" and not note.exists():
                    data = (store / file.holders[0] / "versions" / key).read_bytes()
                    for disk in (x for x in store.glob("machine-*") if x.name not in file.holders):
                        (disk / "versions" / key).write_bytes(data)
                    note.write_text(key.partition("/")[0])
                    os.kill(os.getpid(), signal.SIGKILL)
            return is_written

        FileWriter.write, lock = write, threading.Lock()

    note, store = tmp_path / "note", tmp_path / "store"
    with recovering(store=begun(store), setup=die_with_strays) as mesh:
        sk.save(stir(start(), 2)[:, None] + sk.zeros((60, 1)), "x")
        found = [x for x in store.glob("*/versions/*/*/c.*") if not x.name.endswith("draft")]
        names = [x.name for x in found]
        assert {x.parts[-3] for x in found} == {note.read_text()}
        assert min(map(names.count, names)) == 2
        assert paths(mesh) == (1, 0) and bits(sk.load("x")[:, 2]) == calm(2)


@pytest.mark.parametrize("seed", range(3))
def test_the_main_job_loses_a_worker_at_a_random_moment(tmp_path, seed, thorough):
    def job():
        sk.save(reanalysis.run(sk, **sk.load("inputs")), "results")

    def results():
        return {name: bits(x) for name, x in sk.load("results").items()}

    rng, options = np.random.default_rng(seed), {"store": begun(tmp_path), "shard_above": 0}
    with recovering((2, 2), **options):
        inputs = reanalysis.inputs(sk, (6, 3, 96, 120), seed)
        sk.save(inputs | {"observed": inputs["observed"][:4]}, "inputs")
        began, _ = time.monotonic(), job()
        seconds, want = time.monotonic() - began, results()
    for _ in range(10 if thorough else 1):
        with recovering((2, 2), **options) as mesh:
            victim = (before := mesh.workers)[rng.integers(4)]
            timer = threading.Timer(rng.uniform(0, seconds), os.kill, (victim.pid, signal.SIGKILL))
            timer.start(), job(), timer.join()
            assert results() == want and restarted(before, mesh) == [victim.machine]


def test_a_successor_sends_its_slabs_in_the_order_that_the_lost_worker_chose():
    def choose_at_random():
        """The real orders depend on which loops have been compiled so far."""
        from skerry.worker.stages.routes import Routes

        def as_used(routes, *_):
            return tuple(np.random.default_rng().permutation(len(routes.sent)).tolist())

        def as_made(routes, *given, real=Routes._as_made):
            return as_used(routes), real(routes, *given)[1][[-1] * len(routes.sent)]

        Routes._as_used, Routes._as_made = as_used, as_made

    def job(x, strike=bool):
        for turn in range(12):
            x = diffused(x, reach=1 + turn // 6)
            x = x / x.max()
            if turn == 6:  # The last turns are one batch, with orders that are new.
                strike()
            elif turn < 6:
                float(x.min())
        return x if isinstance(x, np.ndarray) else x.to_numpy()

    def kill_once_it_waits():
        with paused(machine_of(mesh, 0)[1:]):
            readings = lambda: mesh._supervisor.current.readings  # noqa: E731
            sent = mesh._supervisor.current.sent
            started.set()
            until(lambda: any(x.rank == 3 and x.batch > sent and x.state == 2 for x in readings()))
            lose(mesh, 3)

    data, started = np.random.default_rng(0).random((16, 60, 90)), threading.Event()
    with recovering((2, 2), setup=choose_at_random, shard_above=0, deadline=25) as mesh:
        mesh._program.policy = mesh._program.policy._replace(tile=2048, floor=64)
        x = sk.asarray(data, placements=(sk.Shard(1), sk.Shard(2)))
        striker = threading.Thread(target=kill_once_it_waits)
        found = job(x, lambda: (striker.start(), started.wait()))
        striker.join()
        np.testing.assert_array_equal(found, job(data))
        assert paths(mesh) == (1, 0)


def test_what_acts_on_the_outside_is_not_done_again(tmp_path):
    def sign(comm, shard):
        with open(tmp_path / f"rank{comm.rank}", "a") as file:
            file.write("once")
        return np.array([os.getpid(), comm.all_reduce(1)])

    with recovering() as mesh:
        x, before = stir(start()), mesh.workers
        signed = sk.local_map(sign, x, placements=ROWS)
        sk.to_zarr(x, tmp_path / "x.zarr", chunks=(60, 500))
        (chunk := tmp_path / "x.zarr/c/1/0").write_bytes(b"since changed")
        lose(mesh, 1)
        sk.to_zarr(stir(x), tmp_path / "y.zarr")
        assert bits(sk.open_zarr(tmp_path / "y.zarr")) == calm(2) and paths(mesh) == (1, 0)
        assert signed.to_numpy().tolist() == [k for x in before for k in (x.pid, 4)]
    assert chunk.read_bytes() == b"since changed" and (tmp_path / "rank1").read_text() == "once"


def test_uploads_files_and_functions_are_repeated(tmp_path):
    data = np.random.default_rng(0).random((800, 700))
    with recovering() as mesh:
        sk.to_zarr(x := sk.asarray(data, placements=ROWS), tmp_path / "x.zarr")
        y = sk.apply_along_axis(np.sort, 1, sk.open_zarr(tmp_path / "x.zarr") + x)
        y = y.persist(copy=False)
        z = sk.local_map(lambda comm, a: a * comm.all_reduce(1), x, placements=ROWS)
        float((total := sk.sort(y + z, axis=0)).max())
        lose(mesh, 2)
        np.testing.assert_array_equal(total.to_numpy(), np.sort(np.sort(2 * data) + 4 * data, 0))
        assert paths(mesh) == (1, 0)


@pytest.mark.parametrize("finish", [lambda x: x.persist(), lambda x: x.sum(1)])
def test_a_function_that_does_not_repeat_never_changes_what_was_read(finish):
    with recovering(audit=0) as mesh:
        x = finish(sk.apply_along_axis(lambda row: row + os.getpid(), 1, start()))
        want = bits(x)
        lose(mesh, 1)
        try:
            assert bits(x) == want  # from a copy on the driver
        except (sk.MeshError, RuntimeError) as error:
            assert "deterministic" in str(error)
        assert not mesh.recovery_counts["successors"]


@pytest.mark.parametrize("is_finished", [True, False])
def test_blanks_that_were_sent_for_a_failed_read_are_never_used(tmp_path, monkeypatch, is_finished):
    """Only the lost worker knew of the error, and the next read succeeds."""
    if not is_finished:  # There is then no note, and only the neighbours' tallies can tell.
        work = history.History.work
        monkeypatch.setattr(history.History, "work", lambda *a: work(*a)._replace(notes=None))
    data = np.arange(1.0, 1 + 240 * 500).reshape(240, 500)
    with sk.Mesh(1):
        sk.to_zarr(sk.asarray(data), tmp_path / "x.zarr", chunks=(60, 500))
    with recovering() as mesh:
        x, chunk = sk.open_zarr(tmp_path / "x.zarr", placements=ROWS), tmp_path / "x.zarr/c/1"
        chunk.rename(tmp_path / "aside")
        everywhere = (x + 0).redistribute((sk.Replicate(),))
        mesh.wait()
        (tmp_path / "aside").rename(chunk)
        lose(mesh, 1)
        np.testing.assert_array_equal(everywhere.to_numpy(), data)
        assert paths(mesh) == (0, 1) and mesh.recovery_counts["failed successors"] == 1


def test_a_successor_that_is_lost_too_costs_a_restart(tmp_path):
    def die_twice(row):
        if row[0] == 60 and len(list(tmp_path.iterdir())) < 2:
            (tmp_path / str(os.getpid())).touch()
            os.kill(os.getpid(), signal.SIGKILL)
        return row + 1

    data = np.arange(240.0)[:, None] * np.ones(500)
    with recovering(audit=0, pure=False) as mesh:
        found = sk.apply_along_axis(die_twice, 1, sk.asarray(data, placements=ROWS)).to_numpy()
        np.testing.assert_array_equal(found, data + 1)
        assert paths(mesh) == (0, 1) and mesh.recoveries == 1
        assert not mesh._supervisor.uptimes.are_known  # as they would be after two faults


def test_logs_give_way_to_a_save(tmp_path, monkeypatch):
    def has_log():
        return any(" (deleted)" in x and "memfd" not in x for x in open_files() - before)

    def open_files():
        return {os.path.realpath(x) for x in Path(f"/proc/{mesh.workers[0].pid}/fd").iterdir()}

    def refuse(*_):
        monkeypatch.setattr(saving, "_make_room", once_it_has_gone)
        raise sk.StoreError("cannot save 'x': No space")

    def once_it_has_gone(*given, real=saving._make_room):
        until(lambda: not has_log())
        return real(*given)

    with recovering(store=begun(tmp_path)) as mesh:
        before = open_files()
        x = stir(start(), 8)
        until(has_log)
        monkeypatch.setattr(saving, "_make_room", refuse)
        sk.save(x, "x")
        assert bits(sk.load("x")) == calm(8)


def test_a_loss_is_told_of_while_its_successor_is_slow_to_start(monkeypatch, caplog):
    def start_once_told(*arguments):
        until(lambda: "recovering the mesh, after" in caplog.text)
        return start_agents(*arguments)

    with recovering(4, 4) as mesh:
        x = stir(start(), 2)
        mesh.wait()
        hosts = mesh._supervisor.current.coordinator._launcher.hosts
        start_agents = hosts.start
        monkeypatch.setattr(hosts, "start", start_once_told)
        signal_all(machine_of(mesh, 1), signal.SIGKILL)
        assert bits(stir(x, 2)) == calm(4)
        assert paths(mesh) == (1, 0) and caplog.text.count("recovering the mesh") == 1


@pytest.mark.parametrize("lack", ["memory", "disk", "time"])
def test_a_log_that_cannot_be_kept_costs_only_the_successor(lack):
    def shorten_logs():
        from skerry.net import logged, message_log
        from skerry.system import log_file

        if lack == "memory":
            message_log._MOST_MESSAGES = 3
        elif lack == "disk":
            log_file.LARGEST, log_file._BLOCK = 0, 4096
        else:
            logged._ALLOWANCE = logged._RATE = 0

    with recovering(setup=shorten_logs) as mesh:
        x = stir(start(), 2)
        lose(mesh, 1)
        assert bits(stir(x)) == calm(3) and paths(mesh) == (0, 1)
        assert mesh.recovery_counts["logs lost"]


def shuffled_after_a_stall(seconds, patience=None):
    """Rank 1's first write to its log takes so many seconds."""

    def stall_a_log(comm, shard):
        from skerry.system import log_file

        def write_behind(log, real=log_file.LogFile._write_behind):
            time.sleep(seconds)
            real(log)

        if comm.rank == 1:
            log_file.LogFile._write_behind = write_behind
            log_file._LONG_STALL = patience or log_file._LONG_STALL
        return shard

    x = sk.asarray(np.arange(2.0**22).reshape(2048, 2048), placements=ROWS)
    x = sk.local_map(stall_a_log, x, placements=ROWS)
    x = (x + 1).redistribute((sk.Shard(1),)).persist(copy=False)
    assert x.max() == 2**22
    return x


@pytest.mark.cores(2)
def test_a_disk_that_stalls_for_longer_than_the_deadline_costs_only_time():
    with recovering(deadline=2, pure=True) as mesh:
        x = shuffled_after_a_stall(6)
        assert not mesh.recoveries
        lose(mesh, 2)
        assert x.min() == 1 and paths(mesh) == (1, 0)


@pytest.mark.cores(2)
def test_a_lost_log_is_reported_with_its_machine_folder_and_remedy(tmp_path, caplog):
    caplog.set_level("INFO", "skerry")
    with recovering(spill=tmp_path):
        assert shuffled_after_a_stall(60, patience=0.1).min() == 1
    told = f"rank 1) could not keep its message log in {tmp_path}"
    assert told in caplog.text and "held the job up" in caplog.text and "spill=" in caplog.text


@pytest.mark.parametrize(("machine", "counts"), [(3, (1, 0)), (2, (0, 1))])
def test_one_lost_log_among_many_matters_only_to_its_peers(monkeypatch, machine, counts):
    def shorten_a_log(comm, shard):
        from skerry.net import message_log

        message_log._MOST_MESSAGES *= comm.rank != 1
        return shard

    monkeypatch.setattr(epoch, "_RANKS_FOR_A_LOST_LOG", 4)
    data = np.random.default_rng(0).random((240, 500))
    with recovering() as mesh:
        x = sk.local_map(shorten_a_log, sk.asarray(data, placements=ROWS), placements=ROWS)
        x = (x + sk.roll(x, 1, axis=0)).persist(copy=False)
        mesh.wait()
        lose(mesh, machine)
        np.testing.assert_array_equal(x.to_numpy(), data + np.roll(data, 1, axis=0))
        assert paths(mesh) == counts


@pytest.mark.parametrize("how", ["save", "load", "checkpoint", "small"])
def test_a_successor_begins_at_the_last_baseline(tmp_path, monkeypatch, how):
    """A cancellation ends the logs, so only a later baseline can allow one."""
    monkeypatch.setattr(baselines, "INTERVAL", 0)
    monkeypatch.setattr(baselines, "SHARE", np.inf)
    monkeypatch.setattr(checkpoints, "_SMALL", 2**15)
    monkeypatch.setattr(baselines, "_MOST_BYTES", 2**20 if how == "small" else 2**16)
    with recovering(store=begun(tmp_path)) as mesh:
        x = stir(start(), 2)
        partial, scalar = x.sum(0), x.max()
        want = float(scalar), x.to_numpy().sum(0)
        mesh.wait(), mesh.cancel()
        if how in ("save", "load"):
            sk.save(x, "x")
            x = sk.load("x") if how == "load" else x
        elif how == "checkpoint":
            mesh.wait()
            with mesh._program.lock:
                assert mesh._program.checkpoints.secure()
        mesh.wait()
        x = stir(x)
        lose(mesh, 1)
        assert bits(stir(x, 5)) == calm(8) and paths(mesh) == (1, 0) and float(scalar) == want[0]
        np.testing.assert_allclose(partial.to_numpy(), want[1])


def test_once_faults_are_frequent_every_save_begins_an_epoch(tmp_path, monkeypatch):
    monkeypatch.setattr(baselines, "SHARE", 1e-9)
    monkeypatch.setattr(baselines, "_MOST_BYTES", 2**16)
    with recovering(store=begun(tmp_path)) as mesh:
        x = start()
        for _ in range(2):
            mesh._supervisor.uptimes.note(1e6)
        for _ in range(3):
            sk.save(x := stir(x), "x")
            mesh.wait()
        x = stir(x)
        assert mesh.recovery_counts["baselines"] == 3
        lose(mesh, 1)
        assert bits(stir(x, 4)) == calm(8) and paths(mesh) == (1, 0)


def test_a_load_that_is_under_way_does_not_pass_for_computing(tmp_path):
    def hold_reads():
        from skerry.io.store.reading import Reader

        def read(*given, real=Reader.read):
            while not gate.exists():
                time.sleep(0.01)
            real(*given)

        Reader.read = read

    def open_once_seen():
        try:
            until(lambda: any(x.read > 0.5 for x in mesh._supervisor.current.readings))
        finally:
            gate.touch()

    gate = tmp_path / "gate"
    with recovering(2, 2, store=begun(tmp_path / "store"), setup=hold_reads) as mesh:
        sk.save(start(), "x")
        with ThreadPoolExecutor(1) as pool:
            seen = pool.submit(open_once_seen)
            assert bits(sk.load("x")) == bits(start())
            seen.result()


def test_a_silent_machine_ends_a_slow_ones_trial(monkeypatch):
    monkeypatch.setattr(stragglers.Trial, "has_failed", lambda *_: False)
    with recovering(deadline=25) as mesh:
        x, slow = stir(start(), 2), [mesh._supervisor.current.agents[1]]
        monkeypatch.setattr(stragglers.Stragglers, "find", lambda *_: slow and slow[0])
        until(lambda: any(isinstance(case.verdict, states.OnTrial) for case in cases(mesh)))
        with paused(machine_of(mesh, 2)):
            slow.clear()
            until(lambda: [(case.old.machine, case.cause) for case in cases(mesh)] == [(2, None)])
        assert bits(stir(x)) == calm(3)


@pytest.mark.long
def test_a_slow_machine_is_replaced(tmp_path, monkeypatch):
    """The work is our own, since none is tried that would repeat a function of the user's."""

    def dawdle_if_marked():
        from skerry.worker.executor import Executor

        def run(self, batch, real=Executor.run):
            time.sleep(0.5 * (tmp_path / str(os.getpid())).exists())
            real(self, batch)

        Executor.run = run

    monkeypatch.setattr(stragglers, "_WORTH_A_TRIAL", 1.0)
    monkeypatch.setattr(stragglers, "_WARIER", 1)
    with recovering(setup=dawdle_if_marked) as mesh:
        slow, turns = mesh.workers[2].pid, 0
        (tmp_path / str(slow)).touch()
        x = sk.asarray(np.zeros((4, 3)), placements=ROWS)
        while mesh.workers[2].pid == slow:
            x, turns = x + 1, turns + 1
            assert float(x.sum()) == 12 * turns and turns < 400
        assert float(x.sum()) == 12 * turns and mesh.recovery_counts["slow machines"]
        assert not mesh.recovery_counts["restarts"]
