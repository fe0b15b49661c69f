"""Meshes that outlive the head of their cluster."""

import contextlib
import signal
from concurrent.futures import ThreadPoolExecutor

import psutil

import skerry as sk
from skerry.cluster.remote import secret
from skerry.cluster.remote.protocol import NODE, Offer, StartPilot, connect
from tests.io.store.support import eventually
from tests.support.clusters import command, family, free_ports, has, init_store, wait_for
from tests.support.faults import signal_all
from tests.support.processes import assert_all_end, script


def has_meshes(count):
    return lambda status: [mesh.cores for mesh in status.meshes] == [{"b": 1, "c": 1}] * count


def stay_of(node):
    words = " ".join(x for child in psutil.Process(node.pid).children() for x in child.cmdline())
    return words.partition("skerry-joined=")[2].partition(",")[0]


def test_the_next_head_adopts_running_meshes(tmp_path, monkeypatch, caplog):
    monkeypatch.setenv(secret.VARIABLE, str(tmp_path / "secret"))
    first, nodes = free_ports(300), {}
    heads = f"127.0.0.1:{first},127.0.0.1:{first + 100}"
    options = {"cluster": heads, "machines": 2, "memory_limit": "200 MiB"}  # too much for "a"
    text = f"""
with sk.Mesh(2, lease=None, **{options!r}) as mesh:
    print(mesh.workers[0].pid)
    os.kill(os.getpid(), {signal.SIGSTOP})
"""
    with contextlib.ExitStack() as stack:
        for k, (name, cores, memory) in enumerate([("a", 1, 100), ("b", 3, 900), ("c", 3, 900)]):
            words = f"--data={tmp_path / name}", f"--ports={first + 100 * k}-{first + 100 * k + 99}"
            words += f"--name={name}", f"--cores={cores}", f"--memory={memory}MiB"
            nodes[name] = stack.enter_context(command("node", f"--head={heads}", *words))
        wait_for(heads, has(*"abc"))
        init_store(heads)
        drivers, workers = [], []
        for k in range(2):
            (folder := tmp_path / str(k)).mkdir()
            drivers.append(stack.enter_context(script(folder, text)))
            workers.append(psutil.Process(int(drivers[k].stdout.readline())))
        wait_for(heads, has_meshes(2))
        mesh = stack.enter_context(sk.Mesh(2, lease=3, deadline=60, **options))
        sk.save(x := sk.arange(1000), "x")
        before = mesh.workers

        signal_all(family(nodes["a"]), signal.SIGKILL)
        drivers[0].kill()
        assert_all_end(workers[:1])
        sk.save(x + 1, "x")
        assert int(sk.load("x").sum()) == 500_500
        wait_for(heads, has_meshes(2))
        assert mesh.workers == before

        # The idle mesh hears from the new head that another waits, and gives way.
        with sk.Mesh(4, queue_timeout=120, **options):
            eventually(lambda: not mesh.workers)
        assert int(x.sum()) == 499_500 and not mesh.recoveries
        mesh.close()
        assert workers[1].is_running()
        drivers[1].kill()
        assert_all_end(workers)
        wait_for(heads, has_meshes(0))

        # A head that has yet to hear of a pilot grants its cores, and the node refuses them.
        link = connect(("127.0.0.1", first + 201), secret.read(secret.location()), NODE, 60)
        with ThreadPoolExecutor(1) as pool, contextlib.closing(link):
            link.put(StartPilot(stay_of(nodes["c"]), bytes(range(32)), "id", 1), 60)
            link.take(Offer, 60)
            queued = pool.submit(sk.Mesh, 6, queue_timeout=120, **options)
            eventually(lambda: "being counted" in caplog.text)
            assert not queued.done()
        queued.result().close()
