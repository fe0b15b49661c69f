"""Meshes on real Ray clusters. Starting one is costly, so each test tells a longer story."""

import contextlib
import hashlib
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

import numpy as np
import psutil
import pytest

import skerry as sk
from skerry.cluster import numerics
from skerry.cluster.remote import probes, secret
from skerry.cluster.remote.finding import Finder, NodeLink
from skerry.cluster.remote.launcher import RemoteLauncher
from skerry.cluster.remote.protocol import Machine, NodeCall, NodeStatus, Request, Waiting
from skerry.net import tls
from skerry.node import ray_keys
from skerry.node.membership import quiet_home
from skerry.tools import cli
from tests.support import faults, network
from tests.support.clusters import command, family, free_ports, has, init_store, wait_for
from tests.support.faults import signal_all, strike
from tests.support.processes import assert_all_end, script
from tests.support.stores import begun


@pytest.fixture(autouse=True)
def own_secret(tmp_path, monkeypatch):
    monkeypatch.setenv(secret.VARIABLE, str(tmp_path / "secret"))


def program():
    x = sk.reshape(sk.arange(300.0 * 201), (300, 201)) / 9999
    return sk.exp(sk.sin(x)) @ x.T


def bits(x):
    return hashlib.sha256(x.to_numpy()).hexdigest()


def test_up_queue_status_and_the_secret(tmp_path, monkeypatch, capsys, caplog):
    words = "up", "--machines=2", "--cores=2", f"--data={tmp_path}", f"--port={free_ports(400)}"
    with command(*words, stdout=subprocess.PIPE) as up:
        address = re.search(r'cluster="(.*)"', up.stdout.readline())[1]
        with sk.Mesh((2, 4), shard_above=0):
            want = bits(program())
        with sk.Mesh((2, 4), cluster=address, workers_per_core=2, shard_above=0) as mesh:
            assert [w.machine for w in mesh.workers] == ["local-0"] * 4 + ["local-1"] * 4
            assert bits(program()) == want
            with pytest.raises(sk.MeshError, match=r"gave up .* 0 of 4 are free"):
                sk.Mesh(1, cluster=address, queue_timeout=3)
            assert "waiting for a mesh of 1 workers" in caplog.text

            text = f"""
import sys
with sk.Mesh(1, cluster={address!r}) as mesh:
    print(mesh.workers[0].pid, "ray" in sys.modules)
    if not os.fork(): time.sleep(40); os._exit(0)
    time.sleep(100)
"""
            with script(tmp_path, text) as driver:
                wait_for(address, lambda status: f"pid {driver.pid}" in status.meshes[-1].owner)
                assert cli.main(["status", address]) == 0
                assert re.search(
                    rf"local-1 .* 2 of 2 .*Queue .* pid {driver.pid} ",
                    capsys.readouterr().out,
                    re.S,
                )

                key, ours = secret.read(secret.location()).decode(), family(up)
                with contextlib.suppress(psutil.NoSuchProcess):
                    assert not any(key in " ".join(process.cmdline()) for process in ours)
                    links = (x for process in ours for x in process.net_connections("tcp"))
                    assert all(x.laddr.ip.endswith("127.0.0.1") for x in links)
                mesh.close()
                pid, has_ray = driver.stdout.readline().split()
                worker = psutil.Process(int(pid))
                while len(both := family(driver)) < 2:
                    pass
                driver.kill()
                assert_all_end([worker])
                signal_all(both, signal.SIGKILL)
                assert has_ray == "False"

        (job := tmp_path / "job.py").write_text("import skerry as sk; print(int(sk.ones(7).sum()))")
        monkeypatch.setattr(sys, "path", list(sys.path))
        run = ["run", str(job), "--mesh=2x3", f"--cluster={address}"]
        assert cli.main([*run, "--queue-timeout=1"]) == 1
        assert "gave up" in capsys.readouterr().err
        assert cli.main([*run, "--workers-per-core=2"]) == 0
        assert capsys.readouterr().out == "7\n"

        monkeypatch.setenv(secret.VARIABLE, str(tmp_path / "another"))
        secret.read_or_create(secret.location())
        with pytest.raises(sk.MeshError, match="refused the secret"):
            sk.Mesh(1, cluster=address)

        def call_ray(key, **changes):
            head = address.split(",")[0]
            code = f"import ray._raylet as r; r.GcsClient({head!r}).get_all_job_info(timeout=5)"
            env = os.environ | ray_keys.write(key, "127.0.0.1", tmp_path) | changes
            env["RAY_py_gcs_connect_timeout_s"] = env["RAY_gcs_rpc_server_connect_timeout_s"] = "1"
            return subprocess.run([sys.executable, "-c", code], capture_output=True, env=env)

        assert not call_ray(key.encode()).returncode
        assert b"authentication" in call_ray(key.encode(), RAY_AUTH_MODE="disabled").stderr.lower()
        assert call_ray(key.encode(), RAY_USE_TLS="0").returncode


def test_unlike_machines_agree_and_outlive_their_head(tmp_path):
    first, levels = free_ports(300), numerics.instruction_sets()[1:]
    heads = f"127.0.0.1:{first},127.0.0.1:{first + 100}"
    with contextlib.ExitStack() as stack:
        nodes = []
        for k, name in enumerate("abc"):
            words = f"--data={tmp_path / name}", f"--ports={first + 100 * k}-{first + 100 * k + 99}"
            older = numerics.environment(levels[-1]) if name == "c" and levels else {}
            words = "node", f"--head={heads}", f"--name={name}", "--cores=2", *words
            nodes.append(stack.enter_context(command(*words, env=older)))
        wait_for(heads, has(*"abc"))
        init_store(heads)
        with sk.Mesh((2, 3), cluster=heads.split(",")[0], shard_above=0) as mesh:
            assert not levels or mesh.instruction_set == levels[-1]
            want, x = bits(program()), program()
            sk.save(x, "kept")
            victims = family(nodes[0])
            assert "lost" in strike(mesh, lambda: signal_all(victims, signal.SIGKILL))
            mesh.recover()
            assert [w.machine for w in mesh.workers] == [*"bbbccc"]
            assert bits(x) == bits(program()) == bits(sk.load("kept")) == want
        with sk.Mesh((2, 3), shard_above=0, instruction_set=levels[-1] if levels else None):
            assert bits(program()) == want


def node(folder, first, k, heads, **more):
    """Machine "a" or "b", each of which has a hundred ports."""
    name, ports = "ab"[k], f"--ports={first + 100 * k}-{first + 100 * k + 99}"
    words = f"--head={heads}", f"--name={name}", f"--data={folder / name}", "--cores=1", ports
    return command("node", *words, **more)


@pytest.mark.parametrize("earlier", "ab")
def test_in_a_half_upgraded_cluster_a_mesh_gets_machines_of_its_own_release(
    tmp_path, monkeypatch, earlier
):
    copy, first = tmp_path / "earlier/skerry", free_ports(200)
    shutil.copytree(sk.__path__[0], copy, ignore=shutil.ignore_patterns("__pycache__"))
    with open(copy / "cluster/remote/ray_group.py", "a") as file:
        file.write("IS_EARLIER = True")
    head, settings = f"127.0.0.1:{first}", {earlier: {"PYTHONPATH": str(copy.parent)}}
    with (
        node(tmp_path, first, 0, head, env=settings.get("a")),
        node(tmp_path, first, 1, head, env=settings.get("b")),
    ):
        wait_for(head, has("a", "b"))
        with monkeypatch.context() as patch:  # No machine suits this mesh, so it waits for both.
            patch.setattr(numerics, "SOURCE", "a third")
            with pytest.raises(sk.MeshError, match=r"machine a .* Install the same on both"):
                sk.Mesh(2, cluster=head)
        with sk.Mesh(1, cluster=head) as mesh:
            assert mesh.workers[0].machine != earlier
        code = f"import skerry as sk; print(sk.Mesh(1, cluster={head!r}).workers[0].machine)"
        said = subprocess.check_output(
            [sys.executable, "-c", code], env=os.environ | settings[earlier], text=True
        )
        assert said.strip() == earlier


def test_a_head_with_an_earlier_protocol_is_named_as_that(tmp_path, monkeypatch):
    first = free_ports(200)
    head = f"127.0.0.1:{first}"
    with node(tmp_path, first, 0, head):
        wait_for(head, has("a"))
        monkeypatch.setattr(tls, "_GREETING", b"skerry/9")
        with pytest.raises(sk.MeshError, match="Upgrade Skerry to one release"):
            sk.Mesh(1, cluster=head)


def test_a_driver_learns_of_a_head_that_is_listed_later(tmp_path):
    first = free_ports(200)
    one, both = f"127.0.0.1:{first}", f"127.0.0.1:{first},127.0.0.1:{first + 100}"
    finder = Finder(one)
    with node(tmp_path, first, 0, one):
        wait_for(one, has("a"))
        finder.status()
    with node(tmp_path, first, 0, both):
        wait_for(one, has("a"))
        finder.status()
    with node(tmp_path, first, 1, both):
        wait_for(both, has("b"))
        assert has("b")(finder.status())


def test_the_tools_of_the_store_wait_for_a_head_that_pauses(tmp_path, capsys):
    first = free_ports(200)
    heads = f"127.0.0.1:{first},127.0.0.1:{first + 100}"
    with node(tmp_path, first, 0, heads) as head, node(tmp_path, first, 1, heads):
        wait_for(heads, has("a", "b"))
        init_store(heads)
        with sk.Mesh(1, cluster=heads):
            sk.save(sk.ones(3), "kept")
        head.send_signal(signal.SIGSTOP)
        (waking := threading.Timer(10, head.send_signal, [signal.SIGCONT])).start()
        assert cli.main(["store", "verify", heads]) == 0, capsys.readouterr().err
        waking.join()
    assert cli.main(["store", "verify", heads]) == 1
    assert f"no cluster answers at {heads}" in capsys.readouterr().err


def test_a_load_stops_looking_for_a_silent_head_once_its_mesh_has_failed(tmp_path):
    """Its own wait, on top of the mesh's, could otherwise pass 30 s."""
    first = free_ports(100)
    head, ports = f"127.0.0.1:{first}", f"--ports={first}-{first + 99}"
    with command("node", f"--head={head}", "--name=a", f"--data={tmp_path / 'a'}", ports) as node:
        wait_for(head, has("a"))
        with sk.Mesh(1, cluster=head, deadline=10), faults.paused(family(node)):
            time.sleep(7)  # The mesh fails within 16 s; a load would give its head 13 more.
            with pytest.raises(sk.MeshError, match=r"machine a .* silent"):
                sk.load("x")


def test_every_recovery_makes_do_with_the_machines_that_are_left(tmp_path):
    """A new mesh would queue for all six cores, and two of them never come back."""
    first, store = free_ports(300), f"file://{tmp_path}/store"
    head = f"127.0.0.1:{first}"
    with contextlib.ExitStack() as stack:
        for k, name in enumerate("abc"):
            words = f"--data={tmp_path / name}", f"--ports={first + 100 * k}-{first + 100 * k + 99}"
            words = "node", f"--head={head}", f"--name={name}", "--cores=2", *words
            last = stack.enter_context(command(*words))
        wait_for(head, has(*"abc"))
        with sk.Mesh(6, cluster=head, store=begun(store), queue_timeout=faults.PROMISE) as mesh:
            kept = sk.sqrt(sk.arange(1e5))
            sk.save(sk.ones(10**5), "input")
            x = sk.load("input") * 2
            mesh.wait()
            for chunk in (tmp_path / "store/input/data").glob("c*"):
                chunk.unlink()
            signal_all(family(last), signal.SIGKILL)
            with pytest.raises(sk.MeshError, match="a source has gone"):
                mesh.recover()
            del x
            mesh.recover()  # after a replay that failed
            assert [w.machine for w in mesh.workers] == [*"aaabbb"]

            with pytest.raises(sk.MeshError, match="its copies differ"):
                sk.local_map(lambda comm: np.full(1, comm.rank), placements=(sk.Replicate(),))
            mesh.recover()  # after a failure that the driver declared, and no host reported
            assert np.array_equal(kept.to_numpy(), np.sqrt(np.arange(1e5)))


def test_a_worker_may_have_its_whole_machine_and_a_spare_take_its_place(tmp_path):
    first = free_ports(300)
    head = f"127.0.0.1:{first}"
    with contextlib.ExitStack() as stack:
        nodes = {}
        for k, name in enumerate("abc"):
            words = f"--data={tmp_path / name}", f"--ports={first + 100 * k}-{first + 100 * k + 99}"
            words = "node", f"--head={head}", f"--name={name}", "--cores=3", "--memory=900M", *words
            nodes[name] = stack.enter_context(command(*words))
        wait_for(head, has(*"abc"))
        with sk.Mesh(2, cluster=head, memory_limit=800 * 2**20, spares=1) as mesh:
            assert [w.machine for w in mesh.workers] == [*"ab"]
            x = sk.arange(2**27, placements=(sk.Shard(0),))  # 512 MiB each; a core brings 300
            mesh.wait()
            with pytest.raises(sk.MeshError, match="0 of 9 are free"):
                sk.Mesh(1, cluster=head, queue_timeout=2)
            signal_all(family(nodes["b"]), signal.SIGKILL)
            mesh.recover()
            assert [w.machine for w in mesh.workers] == [*"ac"]
            assert int(x[-1]) == 2**27 - 1


def test_a_follower_keeps_one_link_to_the_head_and_notices_its_end(tmp_path):
    first = free_ports(100)
    head, ports = f"127.0.0.1:{first}", f"--ports={first}-{first + 99}"
    with command("node", f"--head={head}", "--name=a", f"--data={tmp_path}/a", ports):
        wait_for(head, has("a"))
        link = NodeLink(("127.0.0.1", first), secret.read(secret.location()))
        call, used = NodeCall(Machine("b", "127.0.0.1", 1, 1, "", "", 1)), set()
        for _ in range(3):
            assert isinstance(link.ask(call), NodeStatus)
            used.add(link._channel)
        assert len(used) == 1
        with sk.Mesh(1, cluster=head) as mesh:  # Ray would make it yield to every other program.
            assert psutil.Process(mesh.workers[0].pid).nice() == psutil.Process().nice()
    assert isinstance(link.ask(call), ConnectionRefusedError)


def test_drivers_that_hang_up_at_once_leave_no_core_reserved(tmp_path):
    first = free_ports(100)
    head, ports = f"127.0.0.1:{first}", f"--ports={first}-{first + 99}"
    with command("node", f"--head={head}", "--name=a", f"--data={tmp_path}/a", ports, "--cores=2"):
        wait_for(head, has("a"))
        finder = Finder(head)
        for _ in range(100):
            with contextlib.closing(finder.connect()) as link:
                link.put(Request("me", 2, 2, bytes(32), numerics.versions()), 10)
                link.take(Waiting, 10)
            time.sleep(0.03)  # so that the next finds the cores free, and Ray begins to place it
        with sk.Mesh(2, cluster=head, queue_timeout=60):
            pass


def test_a_ray_cluster_that_the_user_already_has(options, thorough):
    port = free_ports(100)
    ray = Path(sys.executable).with_name("ray")
    words = ray, "start", "--head", "--block", f"--port={port}", "--num-cpus=4"
    with tempfile.TemporaryDirectory(dir="/tmp") as folder, pytest.MonkeyPatch.context() as patch:
        patch.setenv("RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER", "0")  # which keeps it to loopback
        patch.setenv("RAY_AUTH_MODE", "token")
        patch.setenv("RAY_AUTH_TOKEN", os.urandom(16).hex())
        words += f"--temp-dir={folder}", "--object-store-memory=90000000", "--disable-usage-stats"
        words += f"--min-worker-port={port + 1}", f"--max-worker-port={port + 99}"
        variables = os.environ | quiet_home(Path(folder))
        with subprocess.Popen(words, stdout=subprocess.PIPE, text=True, env=variables) as head:
            try:
                next(line for line in head.stdout if "--block" in line)
                with sk.Mesh((2, 2), cluster=f"127.0.0.1:{port}", **options) as mesh:
                    assert np.array_equal((sk.arange(9) * 2).to_numpy(), np.arange(9) * 2)
                    with pytest.raises(sk.StoreError, match="no disks of its own"):
                        sk.save(sk.ones(3), "x")
                    if not thorough:
                        return
                    store = [p for p in family(head) if p.name() == "gcs_server"]
                    message = strike(
                        mesh,
                        lambda: signal_all(store, signal.SIGSTOP),
                        idling,
                        faults.processes_of(mesh),
                    )
                assert "the head of the Ray cluster" in message
            finally:
                signal_all(family(head), signal.SIGKILL)


def idling(x):
    threading.Event().wait(0.2)
    return faults.computation(x)


def test_nothing_at_the_address(capsys):
    assert not probes.all_answer([("127.0.0.1", port := free_ports(2))], 1)
    assert cli.main(["status", f"127.0.0.1:{port}"]) == 1
    assert "no cluster answers" in capsys.readouterr().err


@pytest.mark.long
def test_a_machine_paused_at_start_up_is_named_and_its_disk_made_good(tmp_path, monkeypatch):
    first, real = free_ports(400), RemoteLauncher._call
    head = f"127.0.0.1:{first}"
    with contextlib.ExitStack() as stack:
        nodes = {}
        for k, name in enumerate("abcd"):
            words = f"--data={tmp_path / name}", f"--ports={first + 100 * k}-{first + 100 * k + 99}"
            words = "node", f"--head={head}", f"--name={name}", "--repair-after=1", *words
            nodes[name] = stack.enter_context(command(*words, "--cores=2"))
        wait_for(head, has(*"abcd"))
        init_store(head)
        with sk.Mesh((2, 4), cluster=head, shard_above=0):
            want = bits(program())
            sk.save(program(), "kept")

        def call(launcher, *more):  # it has just been given its machines
            signal_all(family(nodes["c"]), signal.SIGSTOP)
            return real(launcher, *more)

        began = time.monotonic()
        with monkeypatch.context() as patch, pytest.raises(sk.MeshError, match="machine c "):
            patch.setattr(RemoteLauncher, "_call", call)
            sk.Mesh((2, 4), cluster=head)
        assert time.monotonic() - began < faults.PROMISE
        while cli.main(["store", "verify", "--cluster", head]):
            assert time.monotonic() - began < 120
            time.sleep(2)
        signal_all(family(nodes["d"]), signal.SIGKILL)
        with sk.Mesh((2, 2), cluster=head):
            assert bits(sk.load("kept")) == want


def cuts_between_machines(folder, fault):
    with network.machines(3) as machines, contextlib.ExitStack() as stack:
        heads, nodes = ",".join(address for address, _ in machines[:2]), []
        for name, (_, inside) in zip("abc", machines):
            words = "node", f"--head={heads}", f"--data={folder}/{name}", f"--name={name}"
            nodes.append(stack.enter_context(command(*words, "--cores=2", inside=inside)))
        wait_for(heads, has(*"abc"))
        init_store(heads)
        victim = 0 if "head" in fault else 2
        _, inside = machines[victim]
        frozen = []

        def inject():
            if "paused" in fault:
                frozen.extend(family(nodes[victim]))
                signal_all(frozen, signal.SIGSTOP)
            else:
                network.drop(f"to {machines[1][0] if 'pair' in fault else '10.9.0.0/24'}", inside)

        with sk.Mesh((2, 3), cluster=heads, shard_above=0) as mesh:
            x = program()
            want, asleep = bits(x), family(nodes[victim]) if "paused" in fault else ()
            message = strike(mesh, inject, unreachable=asleep)
            assert f"machine {'abc'[victim]}" in message, message
            mesh.recover()
            assert len({worker.machine for worker in mesh.workers}) == 2
            assert bits(x) == want
        network.heal(inside)
        signal_all(frozen, signal.SIGCONT)
        with sk.Mesh((2, 3), cluster=heads, shard_above=0, queue_timeout=120):
            assert bits(program()) == want


@pytest.mark.long
@pytest.mark.parametrize("fault", ["cut off", "paused", "pair cut", "head cut off", "head paused"])
def test_machines_in_network_namespaces_fail_recover_and_rejoin(tmp_path, fault):
    network.run_isolated(cuts_between_machines, str(tmp_path), fault)
