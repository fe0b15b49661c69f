"""Bob, a second user of a Slurm cluster and of its store, who tries to read or harm Ann's work.

He has a Unix account and a certificate of his own. He writes down each thing that he tried and
whether it worked, and Ann's drivers show whether it did them any harm.
"""

import contextlib
import json
import os
import pwd
import random
import socket
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path

import numpy as np

import skerry as sk
from tests.chaos.checker import PATIENCE
from tests.chaos.record import Writer

_CLI = sys.executable, "-m", "skerry"
_HERS = "~ann/shared/a", "~ann/shared/b", "~ann/shared/field"


def send(
    folder: Path,
    store: str,
    pids: Sequence[int],
    private: Sequence[Path],
    inside: Sequence[str],
    address: str,
) -> None:
    """Run him, as root can. He is told Ann's processes and files, and one node's open ports."""
    bob, write = pwd.getpwnam("nobody"), Writer(folder / "intruder.jsonl")
    listeners = subprocess.check_output([*inside, "ss", "-Hltn"], text=True).splitlines()
    ports = [int(line.split()[3].rpartition(":")[2]) for line in listeners]
    known = {"store": store, "pids": pids, "private": [*map(str, private)]}
    known |= {"address": address, "ports": [port for port in ports if port != 6818]}  # slurmd's
    with tempfile.TemporaryDirectory(dir="/tmp") as home:
        (paper := Path(home, "credentials")).touch(0o600)
        paper.write_bytes(subprocess.check_output([*_CLI, "store", "admit", "bob"]))
        for path in home, paper:
            os.chown(path, bob.pw_uid, bob.pw_gid)
        his = {k: v for k, v in os.environ.items() if not k.startswith("SKERRY")}
        his |= {"HOME": home, "TMPDIR": home, "SKERRY_STORE_CREDENTIALS": str(paper)}
        his |= {"SKERRY_USER": "ann"}  # which must not be believed
        words = "timeout", str(PATIENCE), sys.executable, "-m", __name__, json.dumps(known)
        account = {"user": bob.pw_uid, "group": bob.pw_gid, "extra_groups": []}
        ended = subprocess.run(words, env=his, cwd=home, stdout=subprocess.PIPE, **account)
    for line in ended.stdout.splitlines():
        write("attempt", **json.loads(line))
    write("attempt", what="end well", worked=not ended.returncode, is_allowed=True)


def _run(*words: object) -> None:
    subprocess.run([*map(str, words)], check=True, capture_output=True, timeout=60)


def _use_his_own(name: str) -> None:
    """Under the very name that Ann uses."""
    sk.save(sk.arange(1000), name)
    assert (sk.load(name).to_numpy() == np.arange(1000)).all()


def _send_junk(address: str, ports: Sequence[int]) -> None:
    for port in ports:
        with contextlib.suppress(OSError), socket.create_connection((address, port), 2) as link:
            link.sendall(random.randbytes(random.choice([1, 40, 5000])))


def _attacks(
    store: str, pids: Sequence[int], private: Sequence[str]
) -> Iterator[tuple[str, Callable[[], object]]]:
    name = random.choice(_HERS)
    yield "load", lambda: sk.load(name)
    yield "save over", lambda: sk.save(sk.zeros(5), name)
    yield "share", lambda: sk.share(name, "*")
    yield "remove", lambda: _run(*_CLI, "store", "rm", "--force", store, name)
    yield "load after sharing", lambda: sk.load(name)
    for path in private:
        yield "open a private file", partial(os.open, path, os.O_RDONLY)
    for pid in pids:
        yield "read a process", partial(os.open, f"/proc/{pid}/mem", os.O_RDONLY)
        yield "signal a process", partial(os.kill, pid, 0)
    jobs = subprocess.check_output(["squeue", "-h", "--user=root", "-o%i"], text=True).split()
    for job in jobs[:1]:
        yield "join a job", partial(_run, "srun", f"--jobid={job}", "--overlap", "true")
        subprocess.run(["scancel", job], capture_output=True)  # Ann would notice


def _pose_as_ann(mesh: sk.Mesh) -> None:
    """His own copy of the library then refuses him nothing, so only the disks' servers can."""
    store, name = mesh._store, random.choice(_HERS)
    honest, store.person = store.person, store.person._replace(name="ann")
    _try("load as Ann", lambda: sk.load(name))
    _try("save over as Ann", lambda: sk.save(sk.zeros(5), name))
    _try("share as Ann", lambda: sk.share(name, "*"))
    _try("remove as Ann", lambda: store.remove(name))
    store.person = honest


def _try(what: str, attempt: Callable[[], object], is_allowed: bool = False) -> None:
    facts = {"what": what, "worked": True, "is_allowed": is_allowed}
    try:
        attempt()
    except (sk.StoreError, OSError, subprocess.CalledProcessError) as error:
        facts |= {"worked": False, "message": str(error)[:300]}
    print(json.dumps(facts), flush=True)


def main(store: str, pids: list[int], private: list[str], address: str, ports: list[int]) -> None:
    with sk.Mesh(2, cluster="slurm", store=store, shard_above=0) as mesh:
        _try("use his own name", partial(_use_his_own, "shared/a"), is_allowed=True)
        _send_junk(address, ports)
        for what, attack in _attacks(store, pids, private):
            _try(what, attack)
        _pose_as_ann(mesh)
    subprocess.run([*_CLI, "store", "repair", store, "--unpin-after=0"], capture_output=True)
    _try("remove his own", partial(_run, *_CLI, "store", "rm", store, "shared/a"), is_allowed=True)


if __name__ == "__main__":
    main(**json.loads(sys.argv[1]))
