"""People who share machines, on a network that cannot be trusted."""

import os
import time
from pathlib import Path

import numpy as np
import psutil
import pytest

from tests.support.lab import ALICE, BOB, CLI, DISK_PORT, HEAD, LOGIN, Lab, run_in_lab, script

TRANSPOSE = """
    data = np.random.default_rng(0).random((600, 600))
    x = sk.asarray(data).redistribute((sk.Shard(0),)).redistribute((sk.Shard(1),))
    print("wrong:", (x.to_numpy() != data).sum())
    """


def damaged_packets():
    lab = Lab()
    for options in [f"encrypt={e}, transport={t!r}" for e in (False, True) for t in ("tcp", "mpi")]:
        hits = lab.damage_once(lambda ends, port: ends == {2, 3} and port != DISK_PORT)
        said = lab.on_mesh(BOB, TRANSPOSE, options)
        assert hits and "MeshError" in said and "damaged" in said, said
        # Newer Pythons quote the line that would have printed this, in their traceback.
        assert "wrong:" not in said.replace('print("wrong:"', ""), said
    for ends in ({LOGIN, 2}, {2, 3}):  # the driver's link too, and recovery repairs both
        hits = lab.damage_once(lambda found, port, ends=ends: found == ends and port != DISK_PORT)
        said = lab.on_mesh(BOB, TRANSPOSE, "on_failure='recover'")
        assert hits and "wrong: 0" in said, said


def test_a_damaged_packet_gives_no_wrong_value():
    run_in_lab(damaged_packets)


def damaged_chunk():
    lab = Lab()
    hits = lab.damage_once(lambda ends, port: port == DISK_PORT)
    code = """
        sk.save(x := sk.random.default_rng(0).random((600, 600)), "new")
        print("same:", bool((sk.load("new") == x).all()))
        """
    said = lab.on_mesh(BOB, code)
    assert hits and "same: True" in said, said
    verdict = lab.run(BOB, [*CLI, "store", "verify", "--cluster", HEAD])
    assert "new" in verdict and "AT RISK" not in verdict and "LOST" not in verdict, verdict
    assert lab.run(BOB, [*CLI, "store", "ls", HEAD]) == verdict
    assert "no cluster answers" in lab.run(BOB, [*CLI, "store", "ls", "10.88.0.9"])


def test_a_damaged_chunk_is_not_acknowledged():
    run_in_lab(damaged_chunk)


# Alice's functions run under the same account as Bob's workers, so she can take one over, with its
# keys. That is played here by a worker that forges its replies, which then reach Bob through TLS.
FORGERIES = """
    import pickle, subprocess
    from skerry.net import values

    class Mark:
        def __reduce__(self):
            return os.mkdir, (MARK,)

    def error(name, *arguments):
        return values._ENCODER.encode(["error", [name], "", ["tuple", *arguments], {}])

    pickled = pickle.dumps(Mark())
    forgeries = {
        "pickled reply": pickled,
        "function as a class": error("os:mkdir", MARK),
        "class that is no error": error("subprocess:Popen", ["list", "mkdir", MARK]),
        "module to import": error("planted:Error"),
        "array of objects": values._ENCODER.encode(["array", ["dtype", "|O"], [1], bytes(8)]),
    }

    def forge(comm, reply):
        values.encode = lambda _: reply
        return np.zeros(1)

    for name, reply in forgeries.items():
        with sk.Mesh((1,), cluster=HEAD) as mesh:
            try:
                sk.local_map(forge, reply, placements=(sk.Shard(0),))
            except Exception as error:
                print(name, "was refused:", repr(error))
    """

# And this is the audit's own attack: she writes to every socket that leads to a driver.
INJECTION = """
    def write_to_drivers(comm):
        import contextlib, ctypes, pathlib, pickle, socket
        from skerry.net.wire import header_for
        from skerry.system import syscalls

        class Mark:
            def __reduce__(self):
                return os.mkdir, (MARK,)

        pickled = pickle.dumps(Mark())
        for fd in pathlib.Path("/proc").glob("[0-9]*/fd/*"):
            with contextlib.suppress(OSError, ValueError):
                if "socket" in os.readlink(fd):
                    owner = syscalls.pidfd_open(int(fd.parts[2]))
                    copy = ctypes.CDLL(None).syscall(438, owner, int(fd.name), 0)
                    os.close(owner)
                    with socket.socket(fileno=copy) as link:
                        if link.getpeername()[:1] == ("10.88.0.9",):
                            link.send(header_for(pickled) + pickled)
        return np.zeros(1)

    sk.local_map(write_to_drivers, placements=(sk.Shard(0),))
    """


def one_member_attacks_another():
    lab, mark = Lab(), Path(str(BOB), "mark").absolute()
    Path(str(BOB), "planted.py").write_text(f"import os; os.mkdir({str(mark)!r})")
    said = lab.run(BOB, script(FORGERIES.replace("MARK", repr(str(mark)))))
    assert said.count("was refused") == 5 and not mark.exists(), said

    code = """
        with sk.Mesh((3,), cluster=HEAD, machines=3) as mesh:
            print("ready")
            input()
            mesh.wait()
        """
    bob = lab.start(BOB, script(code))
    assert bob.stdout.readline() == "ready\n"
    lab.on_mesh(ALICE, INJECTION.replace("MARK", repr(str(mark))))
    time.sleep(1)
    said = bob.communicate("\n")[0]
    assert "MeshError" in said and not mark.exists(), said  # her bytes reached him


def test_a_member_cannot_run_code_as_another():
    run_in_lab(one_member_attacks_another)


def eavesdropping(options, outcomes):
    lab, seen, pattern = Lab(), [], np.full(4, 1234.5).tobytes()
    lab.tap = lambda packet: (pattern in packet and seen.append({packet[15], packet[19]})) or packet
    code = """
        x = sk.asarray(np.full((600, 600), 1234.5), placements=(sk.Shard(0),))
        sk.save(x := x.redistribute((sk.Shard(1),)), "new")
        print("same:", (sk.load("new").to_numpy() == 1234.5).all())
        """
    for own, is_seen in zip(options, outcomes):
        seen.clear()
        said = lab.on_mesh(BOB, code, own)
        assert "same: True" in said and bool(seen) == is_seen, (own, said, seen)
        assert not any(LOGIN in ends for ends in seen)


def test_arrays_are_in_the_clear_only_between_workers_who_were_told_so():
    run_in_lab(eavesdropping, ["", "transport='mpi'", "encrypt=False"], [False, False, True])


def listening_for_secrets():
    lab, packets = Lab(), []
    lab.tap = lambda packet: packets.append(packet) or packet
    assert lab.has_thesis()
    (token,) = {file.read_bytes() for file in Path("..").glob("*/RAY_AUTH_TOKEN_PATH")}
    # Ray's calls would also show the names of their services, if they were in the clear.
    for private in lab.secret.encode(), token, b"ray.rpc":
        assert not any(private in packet for packet in packets), private


def test_neither_the_secret_nor_rays_token_is_on_the_wire():
    run_in_lab(listening_for_secrets)


SLOW_PILOTS = """
import os, socket, sys, time
def hold(event, arguments):
    if event == "import" and arguments[0] == "skerry" and "run_pilot" in str(sys.orig_argv):
        while socket.gethostname() == "n3" and os.path.exists({flag!r}):
            os.utime({flag!r})
            time.sleep(0.1)
sys.addaudithook(hold)
"""


def a_slow_machine_misses_one_call():
    flag = Path("slow").absolute()
    Path("site").mkdir()
    Path("site/sitecustomize.py").write_text(SLOW_PILOTS.format(flag=str(flag)))
    os.environ["PYTHONPATH"] = os.path.abspath("site")
    lab = Lab()
    (raylet,) = (
        x for x in psutil.process_iter() if x.name() == "raylet" and "10.88.0.3" in str(x.cmdline())
    )
    flag.touch()
    flag.chmod(0o666)
    os.utime(flag, (0, 0))
    bob = lab.start(BOB, script("sk.Mesh((3,), cluster=HEAD, machines=3).close(); print('ok')"))
    while not flag.stat().st_mtime:
        assert bob.poll() is None, bob.communicate()[0]
        time.sleep(0.1)
    time.sleep(25)  # After 20 s it is waited for only while Ray answers there.
    raylet.suspend()
    time.sleep(4)
    raylet.resume()
    flag.unlink()
    assert (said := bob.communicate()[0].strip()).endswith("ok"), said


@pytest.mark.measured
def test_a_machine_that_is_slow_to_start_may_miss_a_call():
    run_in_lab(a_slow_machine_misses_one_call)
