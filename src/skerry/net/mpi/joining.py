"""Making running workers into an MPI job. They arrange it over their authenticated sockets."""

import ctypes
import faulthandler
import functools
import importlib
import os
import socket
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

from skerry.errors import MeshError, misuse
from skerry.net.mpi.pings import compile_responder
from skerry.net.mpi.runtime import Runtime, interface_of, is_loopback
from skerry.net.transport import Endpoint, Tag, Transport, receive_messages, send_messages
from skerry.system import loopback

_T = TypeVar("_T")
_TAG = Tag(0, 0)
_kept: list[Runtime] = []


def job_order(endpoints: Sequence[Endpoint]) -> list[int]:
    """Our ranks in MPI's order, which goes computer by computer."""
    return [rank for ranks in _computers(endpoints) for rank in ranks]


def _computers(endpoints: Sequence[Endpoint]) -> list[list[int]]:
    """The ranks on each. Stand-in machines share one."""
    by_host: dict[str, list[int]] = {}
    for rank, endpoint in enumerate(endpoints):
        by_host.setdefault("" if is_loopback(endpoint.tcp[0]) else endpoint.tcp[0], []).append(rank)
    return list(by_host.values())


def join(
    rank: int,
    endpoints: Sequence[Endpoint],
    sockets: Transport,
    ports: range | None,
    on_work: Callable[[], None],
) -> tuple[Any, bytes]:
    """Every rank calls this together. Returns mpi4py's `MPI`, and the code that answers pings."""
    computers, patience = _computers(endpoints), 25 + len(endpoints) / 16
    near, address = next(ranks for ranks in computers if rank in ranks), endpoints[rank].tcp[0]
    leaders, commands, environments = [ranks[0] for ranks in computers], [], []
    if rank in leaders:
        _kept.append(runtime := Runtime(address, ports, patience))
        if rank == leaders[0]:
            commands = runtime.launch([len(ranks) for ranks in computers], on_work)
        command = _deal(sockets, rank, leaders, commands)
        first = job_order(endpoints).index(rank)
        ranks = range(first, first + len(near))
        environments = _kept_local(address, lambda: runtime.join(command, ranks, on_work))
    variables = _deal(sockets, rank, near, environments).split(b"\0")
    own = {name: os.environ.get(name) for name in ("TMPDIR", "PWD")}
    os.environb.update(variable.split(b"=", 1) for variable in variables if variable)
    # Open MPI files what it knows of a machine under its host name, and would abort in silence.
    if int(os.environ.get("OMPI_COMM_WORLD_LOCAL_SIZE", len(near))) != len(near):
        raise misuse(
            f"MPI takes this machine for another, as both are called {socket.gethostname()}. "
            f'Give each machine a host name of its own, or use transport="tcp"'
        )
    stand_ins = len({endpoints[peer].machine for peer in near}) > 1
    for name, value in _settings(address, ports, stand_ins).items():
        os.environ.setdefault(name, value)  # a site's own settings come first
    code = _deal(sockets, rank, near, [compile_responder()] * len(near) if rank in leaders else [])
    on_work()
    mpi = _initialised(address, patience)
    for name, found in own.items():  # MPI's temporary folder is in memory, and no place for spill.
        os.environ.pop(name, None)
        os.environ.update({} if found is None else {name: found})
    return mpi, code


def _deal(sockets: Transport, rank: int, group: Sequence[int], items: Sequence[Any]) -> Any:
    """The first of `group` hands one of its `items` to each member."""
    transfer = functools.partial(sockets.transfer, _TAG)
    if rank == group[0]:
        send_messages(transfer, group[1:], items[1:])
        return items[0]
    return receive_messages(transfer, group[:1], str | bytes)[0]


def _settings(address: str, ports: range | None, stand_ins: bool) -> dict[str, str]:
    settings = {
        "btl_sm_backing_directory": os.environ["SKERRY_MPI_FOLDER"],
        "btl_tcp_if_include": "lo" if is_loopback(address) else interface_of(address),
        "mpi_yield_when_idle": "0",  # waiting is ours to do
    }
    if is_loopback(address):  # looking for a fabric would be a waste of time
        settings |= {"pml": "ob1", "btl": "self,sm", "osc": "sm", "mtl": "^ofi"}
    if stand_ins:
        settings |= {"pml": "ob1", "btl": "self,tcp"}
    if ports:
        settings |= {"btl_tcp_port_min_v4": str(ports[0]), "btl_tcp_port_range_v4": str(len(ports))}
    return {f"OMPI_MCA_{name}": value for name, value in settings.items()}


def _kept_local(address: str, call: Callable[[], _T]) -> _T:
    """Open MPI listens on every interface, whichever it is told to use."""
    try:
        return loopback.confined(call) if is_loopback(address) else call()
    except loopback.CannotConfine as error:
        raise misuse(
            f"MPI would listen on every interface, as this system cannot confine it to loopback "
            f'({error}). That takes Linux 5.5 and seccomp. Use transport="tcp" for a local mesh'
        ) from None


def _initialised(address: str, patience: float) -> Any:
    settings = importlib.import_module("mpi4py").rc
    settings.initialize = settings.finalize = False  # finalising waits for all
    # Starting MPI has no time limit and cannot be interrupted, so a stuck worker must end itself.
    faulthandler.dump_traceback_later(patience, exit=True)
    try:
        mpi = importlib.import_module("mpi4py.MPI")
        start = ctypes.CDLL(mpi.__file__).MPI_Init_thread  # mpi4py's would hold the GIL.
        level, given = mpi.THREAD_SERIALIZED, ctypes.byref(ctypes.c_int())
        if code := _kept_local(address, lambda: start(None, None, level, given)):
            raise MeshError(f"MPI did not start, and gave code {code}")
    finally:
        faulthandler.cancel_dump_traceback_later()
    for group in mpi.COMM_SELF, mpi.COMM_WORLD:
        group.Set_errhandler(mpi.ERRORS_RETURN)
    return mpi
