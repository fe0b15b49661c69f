"""Writing a large result past the cache.

An ordinary store first reads the line that it is about to replace. Where memory is the limit, as
it is with every core busy, that makes a pass that reads and writes half as slow again.
"""

import struct

import numpy as np

from skerry.units import KiB, MiB
from skerry.worker.fused import loops
from skerry.worker.memory import address, owner

_LARGE = 3 * MiB  # a smaller result may well be in cache when it is next read
_CALL = struct.Struct("5q")

# Copies rows. The first and last 64 bytes of each go the ordinary way, whatever their alignment.
_ASSEMBLY = """
define void @loop(ptr %call, ptr %unused) nounwind {
entry:
  %words = load <5 x i64>, ptr %call, align 8
  %to0 = extractelement <5 x i64> %words, i64 0
  %from0 = extractelement <5 x i64> %words, i64 1
  %rows = extractelement <5 x i64> %words, i64 2
  %length = extractelement <5 x i64> %words, i64 3
  %stride = extractelement <5 x i64> %words, i64 4
  %last = sub i64 %length, 64
  br label %row
row:
  %r = phi i64 [0, %entry], [%r.next, %edges]
  %to.offset = mul i64 %r, %stride
  %from.offset = mul i64 %r, %length
  %to.address = add i64 %to0, %to.offset
  %from.address = add i64 %from0, %from.offset
  %to = inttoptr i64 %to.address to ptr
  %from = inttoptr i64 %from.address to ptr
  %negated = sub i64 0, %to.address
  %first = and i64 %negated, 63
  br label %line
line:
  %i = phi i64 [%first, %row], [%i.next, %line]
  %source = getelementptr i8, ptr %from, i64 %i
  %target = getelementptr i8, ptr %to, i64 %i
  %data = load <8 x i64>, ptr %source, align 1
  store <8 x i64> %data, ptr %target, align 64, !nontemporal !0
  %i.next = add i64 %i, 64
  %more = icmp sle i64 %i.next, %last
  br i1 %more, label %line, label %edges
edges:
  %head = load <8 x i64>, ptr %from, align 1
  store <8 x i64> %head, ptr %to, align 1
  %from.end = getelementptr i8, ptr %from, i64 %last
  %to.end = getelementptr i8, ptr %to, i64 %last
  %tail = load <8 x i64>, ptr %from.end, align 1
  store <8 x i64> %tail, ptr %to.end, align 1
  %r.next = add i64 %r, 1
  %again = icmp slt i64 %r.next, %rows
  br i1 %again, label %row, label %done
done:
  call void @llvm.x86.sse.sfence()
  ret void
}
declare void @llvm.x86.sse.sfence()
!0 = !{i32 1}
"""


def bypasses_cache(out: np.ndarray) -> bool:
    return owner(out).nbytes >= _LARGE and loops.find(_ASSEMBLY) is not None


def write(into: np.ndarray, tile: np.ndarray) -> None:
    """`into[...] = tile`, for a part of a result that will not be read again soon."""
    sizes = [(n, step) for n, step in zip(into.shape, into.strides) if n > 1]
    length = into.itemsize
    while sizes and sizes[-1][1] == length:
        length *= sizes.pop()[0]
    alike = (tile.shape, tile.dtype) == (into.shape, into.dtype) and tile.flags.c_contiguous
    if alike and len(sizes) < 2 and length >= 4 * KiB and bypasses_cache(into):
        ((rows, stride),), loop = sizes or [(1, 0)], loops.find(_ASSEMBLY)
        assert loop
        loop(_CALL.pack(address(into), address(tile), rows, length, stride), 0)
    else:
        into[...] = tile
