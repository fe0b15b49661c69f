"""Testing MPI's own link to a rank that is computing, which no kernel answers for.

A rank that waits sends an empty message to those it waits for, and any rank takes such messages
whenever it has a *turn*. Each rank reports its turns, and the driver blames only a silence that
outlasts many of them.

A rank that computes gets its turns from a thread. That thread cannot be written in Python, since
one long call may hold the GIL for minutes. So it is a few lines of LLVM's assembly. Nor can it wake
by the clock, which would make a stuck worker seem to be computing. So the agent wakes it, once a
tick for as long as it sees the rank at work.
"""

import ctypes
import mmap
import subprocess
import sys
from collections.abc import Callable, Collection, Sequence
from typing import Any, NamedTuple

from skerry.booting import python_command
from skerry.system import syscalls
from skerry.system.linux import Semaphore
from skerry.system.threads import in_background

# Told at each turn of the oldest ping that has had no answer: to whom, and its number, or else 0.
OnTurn = Callable[[int, int], None]

# All that it uses is an argument, so its machine code needs no linking. MPI moves only while it is
# called, so a turn ends only when many tests in a row have found nothing.
_RESPONDER = """
define void @respond(ptr %wait, ptr %post, ptr %test, ptr %start,
                     ptr %bell, ptr %lock, ptr %request, ptr %turns) nounwind {
entry:
  %found = alloca i32
  %status = alloca [16 x i64]
  br label %sleep
sleep:
  call i32 %wait(ptr %bell)
  %interrupted = call i32 %wait(ptr %lock)
  %is_locked = icmp eq i32 %interrupted, 0
  br i1 %is_locked, label %look, label %sleep
look:
  %left = phi i32 [32, %sleep], [32, %listen], [%fewer, %nothing]
  %error = call i32 %test(ptr %request, ptr %found, ptr %status)
  %is_sound = icmp eq i32 %error, 0
  br i1 %is_sound, label %looked, label %unlock
looked:
  %flag = load i32, ptr %found
  %is_ping = icmp ne i32 %flag, 0
  br i1 %is_ping, label %listen, label %nothing
listen:
  %refusal = call i32 %start(ptr %request)
  %is_listening = icmp eq i32 %refusal, 0
  br i1 %is_listening, label %look, label %unlock
nothing:
  %fewer = sub i32 %left, 1
  %is_over = icmp eq i32 %fewer, 0
  br i1 %is_over, label %count, label %look
count:
  %before = load volatile i64, ptr %turns
  %after = add i64 %before, 1
  store volatile i64 %after, ptr %turns
  br label %unlock
unlock:
  call i32 %post(ptr %lock)
  br label %sleep
}
"""


class Responder(NamedTuple):
    """What the thread needs from outside MPI."""

    code: bytes  # from `compile_responder`
    bell: Semaphore  # posted by the agent
    turns: int  # the address of their count


class Pings:
    """`comm` is for this alone, as a transfer receives any tag. The caller holds MPI's lock."""

    def __init__(self, comm: Any, places: Sequence[int], on_turn: OnTurn) -> None:
        self._comm, self._places, self._on_turn = comm, places, on_turn
        self._listening = comm.Recv_init(bytearray())
        self._listening.Start()
        self._pings: dict[int, tuple[int, Any]] = {}  # by peer, the oldest first
        self._count = 0

    def ping(self, peers: Collection[int]) -> None:
        """The send is synchronous, so its receipt is the answer."""
        for peer in peers:
            if peer not in self._pings:
                self._count += 1
                self._pings[peer] = self._count, self._comm.Issend(b"", self._places[peer])

    def take_turn(self, awaited: Collection[int] = ()) -> None:
        """Answer others' pings, and report on our own to the ranks that we still wait for."""
        while self._listening.Test():
            self._listening.Start()
        for peer, (number, request) in list(self._pings.items()):
            if request.Test():
                del self._pings[peer]
            elif peer in awaited:
                self._on_turn(peer, number)
                return
        self._on_turn(0, 0)

    def respond_from_a_thread(self, mpi: Any, responder: Responder, lock: Semaphore) -> None:
        with open(syscalls.memfd_create("skerry-responder"), "wb", buffering=0) as file:
            file.write(responder.code)
            rights = mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC
            self._code = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, rights)
        libc, library = ctypes.CDLL(None), ctypes.CDLL(mpi.__file__)
        arguments = (
            *(libc.sem_wait, libc.sem_post, library.MPI_Test, library.MPI_Start),
            *(responder.bell.address, lock.address),
            *(mpi._addressof(self._listening), responder.turns),
        )
        signature = ctypes.CFUNCTYPE(None, *[ctypes.c_void_p] * len(arguments))
        respond = signature(ctypes.addressof(ctypes.c_char.from_buffer(self._code)))
        # ctypes lets go of the GIL for a call, and this one never returns.
        in_background(respond, *arguments)


def compile_responder() -> bytes:
    """It is done in another process, since LLVM would stay in a worker's memory."""
    return subprocess.run(python_command(__name__), stdout=subprocess.PIPE, check=True).stdout


def main() -> None:
    import llvmlite.binding as llvm

    llvm.initialize_native_target()
    llvm.initialize_native_asmprinter()
    machine = llvm.Target.from_default_triple().create_target_machine(codemodel="small")
    compiled = llvm.ObjectFileRef.from_data(machine.emit_object(llvm.parse_assembly(_RESPONDER)))
    sys.stdout.buffer.write(next(x.data() for x in compiled.sections() if x.is_text()))
