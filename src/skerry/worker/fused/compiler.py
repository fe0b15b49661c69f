"""The process that compiles loops. It ends when the last worker that could ask has gone."""

import functools
import logging
import mmap
import pickle
import socket
from typing import Any

from skerry.units import MiB
from skerry.worker.fused.assembly import assemble
from skerry.worker.fused.linking import link
from skerry.worker.fused.loops import ALIGN, END, RECORD, Request

_log = logging.getLogger(__name__)


def serve(requests: socket.socket, shelf: mmap.mmap) -> None:
    end, done = ALIGN, set()
    while request := requests.recv(MiB // 4):
        if (key := request[:16]) in done:
            continue
        done.add(key)
        try:
            code = compile_loop(pickle.loads(request[16:]))
        except Exception:
            _log.warning("a loop could not be compiled, and will run more slowly", exc_info=True)
            continue
        record = RECORD.pack(key, len(code)) + code
        if end + len(record) > len(shelf):
            return
        shelf[end : end + len(record)] = record
        end += len(record)
        # Last, and as one aligned word, so that no worker sees half of a record or of the count.
        memoryview(shelf)[: END.size].cast("Q")[0] = end


def compile_loop(wanted: Request | str) -> bytes:
    llvm, machine = _llvm()
    module = llvm.parse_assembly(wanted if isinstance(wanted, str) else assemble(wanted))
    module.verify()
    return link(machine.emit_object(module), ALIGN)


@functools.cache
def _llvm() -> tuple[Any, Any]:
    import llvmlite.binding as llvm

    llvm.initialize_native_target()
    llvm.initialize_native_asmprinter()
    return llvm, llvm.Target.from_triple(llvm.get_process_triple()).create_target_machine(
        llvm.get_host_cpu_name(), llvm.get_host_cpu_features().flatten(), 2, "pic", "small"
    )
