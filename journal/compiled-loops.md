# Compiled loops, and who compiles them

> The compiler and its cache remain. The loops are now made for [stages](stages.md), and have no limit of steps.

## The problem

Fusion with NumPy on tiles left the main job at 26-33 s, against 6.5 s by hand. Every step of a
formula was still a pass, if only over the cache, and a tile that crosses a halo had to be copied
together first.

## Both were built

| `run` on 4x8, 32 cores | NumPy on tiles (b4e4e0f) | Compiled (b61db48) |
|---|---|---|
| medium, first run of a mesh | 25.7-32.4 s | 10.5-11.7 s |
| medium, second run | 26.0-32.9 s | 10.5-11.8 s |
| small, first run | 1.22-1.50 s | 0.88-0.98 s |
| small, later runs | 1.00-1.35 s | 0.64-0.77 s |

Three meshes each, in turn, with the same last digits. b61db48 also has a faster way to reduce short
rows, which this job hardly uses. Compiled loops win cold as well as warm, so they stay. NumPy's
tiles stay too, as what runs until a loop is ready.

## The choices

**llvmlite, and not Numba.** Numba took 350-500 ms for one loop and llvmlite 16-23 ms
(`earlier-measurements.md`). We write vector instructions ourselves and run no optimiser, which also
leaves LLVM nothing to reassociate.

**One compiler process for each machine and mesh.** It appends machine code to shared memory, from
which every worker executes. No worker loads LLVM, whose pages would count against the memory bound
at some unforeseeable moment. The price is `linking.py`, which knows only x86-64: other processors
run the NumPy way.

**Nobody waits for it.** A worker asks, carries on with NumPy, and looks again at each tile. So a
cold start costs about 0.2 s, a dead compiler costs only speed, and there is no cache on disk to go
stale or be tampered with.

**So both ways must give the same bits**, or timing would show. Only functions that IEEE 754 or
two's complement fixes are compiled; `exp`, `sin` and `power` go to NumPy a tile at a time. That left
NaNs: given two, x86 returns its first operand's, and both LLVM and NumPy's compiler may swap
operands. We considered redoing a tile in NumPy when it has a NaN, but ocean data is a third NaN. So
wherever arithmetic's result is stored or passed on, every NaN becomes the usual one, both ways.
`tests/worker/test_fusion.py` compares the bytes for every function and dtype on edge values.

**A halo is read where it lies.** The shard is cut into regions in which every operand is one
strided array, and the loop takes a table of them. A forecast step has nine.

## What failed

The first loops gave NaN at once. A halo column has length 1, so we had recorded its stride as 0,
while the loop, compiled for unit steps, still multiplied by the element's size.
