"""What a lost rack did at 3 TB, made small."""

import contextlib
import os
import signal
import socket
import subprocess
import sys
import time
from pathlib import Path

import numpy as np

import skerry as sk
from tests.support.cases import TRIGGER, case, main
from tests.support.ports import free_ports

SKERRY = [sys.executable, "-m", "skerry"]


@contextlib.contextmanager
def store_of(racks, each):
    """Gives its address, and its servers by rack. A loopback address stands in for each machine."""
    os.environ["HOME"] = os.getcwd()
    Path(".skerry").mkdir(0o700)
    Path(".skerry/secret").touch(0o600)
    Path(".skerry/secret").write_text(os.urandom(32).hex())
    port = free_ports(1)
    places = [(f"127.0.0.{2 + k}", port) for k in range(racks * each)]
    listed = ",".join(f"n{k}={host}:{port}" for k, (host, port) in enumerate(places))
    servers = []
    try:
        for k in range(len(places)):
            words = f"--disks={listed}", f"--name=n{k}", f"--data=n{k}", f"--rack=r{k // each}"
            servers.append(subprocess.Popen([*SKERRY, "store", "serve", *words]))
        for place in places:
            while (probe := socket.socket()).connect_ex(place):
                probe.close()
                time.sleep(0.1)
            probe.close()
        subprocess.run([*SKERRY, "store", "init", f"disks://{listed}"], check=True)
        yield f"disks://{listed}", [servers[k : k + each] for k in range(0, len(servers), each)]
    finally:
        for server in servers:
            server.kill()
            server.wait()


@case("hang", seconds=400, measured=True)
def a_read_waits_for_the_disks_of_a_lost_rack_one_after_another():
    """An ordinary fault: a rack falls silent after `sk.load` has returned, and before the workers
    read. That is what every successor meets when a rack is lost. Every chunk has a sound copy
    elsewhere. Expected about the 1 s that it takes with the rack up."""
    data = {f"x{k}": np.random.default_rng(k).random((512, 2048)) for k in range(24)}
    with store_of(racks=4, each=6) as (url, racks):
        with sk.Mesh(8, store=url):
            sk.save(
                {name: sk.asarray(x, placements=[sk.Shard(0)]) for name, x in data.items()}, "a"
            )
        with sk.Mesh(2, store=url) as mesh:
            sk.load("a")["x0"].sum().item()
            for worker in mesh.workers:
                os.kill(worker.pid, signal.SIGSTOP)
            loaded = sk.load("a")
            for server in racks[1] if TRIGGER else ():
                server.send_signal(signal.SIGSTOP)
            for worker in mesh.workers:
                os.kill(worker.pid, signal.SIGCONT)
            began = time.monotonic()
            tops = sk.stack([x.max() for x in loaded.values()]).to_numpy()
            took = time.monotonic() - began
            for server in racks[1]:
                server.send_signal(signal.SIGCONT)
    print(f"{took:.1f} s")
    assert tops.tolist() == [data[name].max() for name in loaded]
    assert took < 7, f"the read took {took:.0f} s"


if __name__ == "__main__":
    main()
