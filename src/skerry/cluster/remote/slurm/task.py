"""What a job runs on each node: a pilot, which speaks to the holder through `srun`."""

import contextlib
import os
import socket
import sys

from skerry.cluster.local import machine_memory, physical_memory
from skerry.cluster.remote.pilot import Host, Pilot, addresses_facing
from skerry.cluster.remote.slurm.commands import ask
from skerry.cluster.remote.slurm.script import USABLE, WATCHWORD_VARIABLE, port_range
from skerry.net import wire
from skerry.system.linux import interfaces, is_readable
from skerry.system.watchdog import Watchdog

_ANSWER = 3.0  # seconds for `srun` to answer a call
_ORPHAN_CHECK, _ORPHANED = 15.0, 300.0


def main() -> None:
    role, key, interface, ports, job_name = sys.argv[1:]
    name, cores = os.environ["SLURMD_NODENAME"], int(os.environ["SLURM_CPUS_ON_NODE"])
    if interface and interface not in interfaces():
        sys.exit(f"machine {name} has no interface called {interface}")
    address = interfaces()[interface] if interface else _own_address()
    host = Host(name, name, address, cores, _memory_by_cores(cores))
    pilot = Pilot(bytes.fromhex(key), host, port_range(ports))
    _tell_driver(name, wire.frame(pilot.offer).hex())
    is_orphaned = _answer_srun(name)
    pilot.stop()
    # If `srun` was killed outright, or its machine lost, nobody else would give the nodes back.
    if role == "own" and (is_orphaned or isinstance(_call_srun(), ConnectionRefusedError)):
        # The number alone may by now be another job's, if the controller has lost its state.
        only = f"--name={job_name}", f"--nodelist={name}"
        ask("scancel", *only, os.environ["SLURM_JOB_ID"])


def _tell_driver(name: str, news: str) -> None:
    print(f"skerry-pilot {name} {news} {os.environ[WATCHWORD_VARIABLE]}", flush=True)


def _answer_srun(name: str) -> bool:
    """Until it closes our input. Returns True if it was lost without doing so."""
    unanswered = Watchdog(_ORPHANED, blocking=_ORPHAN_CHECK + _ANSWER)
    while True:
        if is_readable(sys.stdin, _ORPHAN_CHECK):
            if not os.read(sys.stdin.fileno(), 1):
                return False
            _tell_driver(name, "here")  # see `Step.answering`
            continue
        error = _call_srun()
        if isinstance(error, ConnectionRefusedError) or unanswered.expired(alive=not error):
            with contextlib.suppress(OSError):
                print(f"machine {name} leaves, as `srun` cannot be reached: {error}", flush=True)
            return True


def _call_srun() -> OSError | None:
    place = os.environ["SLURM_LAUNCH_NODE_IPADDR"], int(os.environ["SLURM_SRUN_COMM_PORT"])
    try:
        socket.create_connection(place, _ANSWER).close()
    except OSError as error:
        return error
    return None


def _own_address() -> str:
    """The one that faces the driver or, on the driver's own node, the job's other nodes."""
    (address,) = addresses_facing([os.environ["SLURM_LAUNCH_NODE_IPADDR"]])
    if address.startswith("127."):
        hosts = ask("scontrol", "show", "hostnames", os.environ["SLURM_STEP_NODELIST"]).split()
        others = addresses_facing(hosts[:2])
        return next((other for other in others if not other.startswith("127.")), address)
    return address


def _memory_by_cores(cores: int) -> int:
    """What a job may take of this node, if Slurm does not count memory."""
    return int(USABLE * min(physical_memory() * cores / (os.cpu_count() or 1), machine_memory()))


if __name__ == "__main__":
    main()
