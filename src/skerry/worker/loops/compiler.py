"""The process that compiles loops. It ends when the last worker that could ask has gone."""

import functools
import logging
import mmap
import os
import pickle
import platform
import socket
from typing import Any

from skerry import __version__
from skerry.system import syscalls
from skerry.worker.loops.cache import (
    ALIGN,
    CACHE_BYTES,
    END,
    LARGEST_REQUEST,
    RECORD,
    attach,
)
from skerry.worker.loops.disk_cache import DiskCache
from skerry.worker.loops.linking import link

_log = logging.getLogger(__name__)

# The cores of workers that wait for a loop are idle, so a large machine has several compilers.
_WORKERS_EACH, _MOST_COMPILERS = 4, 8


def start(workers: int = 1) -> set[int]:
    """Fork compilers for the workers that this process will fork. Returns their pids."""
    if platform.machine() != "x86_64":  # `linking` knows no other, so NumPy does the work there
        return set()
    count = min(_MOST_COMPILERS, max(1, workers // _WORKERS_EACH))
    return set(filter(None, (_fork() for _ in range(count))))


def _fork() -> int | None:
    ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET)
    try:
        memory = syscalls.memfd_create("skerry-loops")
        os.ftruncate(memory, CACHE_BYTES)
        attach(memory, ours)
    except OSError:  # the system forbids executing from shared memory
        return None
    if not (pid := os.fork()):
        try:
            ours.close()
            os.close(0)
            os.dup2(2, 1)
            serve(theirs, mmap.mmap(memory, CACHE_BYTES))
        finally:
            os._exit(0)
    theirs.close()
    os.close(memory)
    return pid


def serve(requests: socket.socket, cache: mmap.mmap) -> None:
    end, done = ALIGN, set()
    kept = DiskCache(_target())  # now, while the workers are still starting
    while request := requests.recv(LARGEST_REQUEST):
        if (key := request[:16]) in done:
            continue
        done.add(key)
        try:
            assembly = pickle.loads(request[16:]).assembly()
            if (code := kept.get(assembly)) is None:
                kept.put(assembly, code := compile_loop(assembly))
        except Exception:
            _log.warning("a loop could not be compiled, and will run more slowly", exc_info=True)
            code = b""  # so that no worker waits for it
        record = RECORD.pack(key, len(code)) + code
        if end + len(record) > len(cache):
            return
        cache[end : end + len(record)] = record
        end += len(record)
        # Last, and as one aligned word, so that no worker sees half of a record or of the count.
        memoryview(cache)[: END.size].cast("Q")[0] = end


def compile_loop(assembly: str) -> bytes:
    llvm, machine = _llvm()
    module = llvm.parse_assembly(assembly)
    module.verify()
    return link(machine.emit_object(module), ALIGN)


def _target() -> str:
    """All that decides a loop's machine code, besides its assembly."""
    llvm, _ = _llvm()
    processor = llvm.get_host_cpu_name(), llvm.get_host_cpu_features().flatten()
    return repr((__version__, llvm.llvm_version_info, llvm.get_process_triple(), processor))


@functools.cache
def _llvm() -> tuple[Any, Any]:
    import llvmlite.binding as llvm

    # Strength reduction took 40% of the time, and these loops have nothing for it to gain.
    llvm.set_option("", "-disable-lsr")
    # A second scheduling took a quarter of the rest, and the processor reorders them anyway.
    llvm.set_option("", "-disable-post-ra")
    llvm.initialize_native_target()
    llvm.initialize_native_asmprinter()
    return llvm, llvm.Target.from_triple(llvm.get_process_triple()).create_target_machine(
        llvm.get_host_cpu_name(), llvm.get_host_cpu_features().flatten(), 2, "pic", "small"
    )
