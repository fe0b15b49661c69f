# Fusion: who decides, and what is never stored

> Formulas and patchworks have since been replaced by [one graph](pending-graph.md), cut into [stages](stages.md).

## The problem

At the baseline (3baf1ff) every operation was a pass over memory with a fresh result. The main job
at "medium" on 4x8 took 94 s from load to save and held 10.5 ensembles. The same job fused by hand
runs in 6.0-6.6 s. `earlier-measurements.md` had already shown that one forecast step costs 1,000 ms
as separate NumPy calls and 45 ms as one loop.

## The design

An elementwise result is a *formula* and a halo exchange's result is a *patchwork*. Both are read a
tile at a time by whatever comes next. The baseline already had them inside one operation, so that
`var` makes no temporary. Fusion only stops storing them at the end of each operation.

The driver decides what is stored (`driver/stream/fusion.py`), by sending a `Store` instruction.
The first design expected the workers to decide. They do not, for two reasons: 512 workers would each
repeat the same analysis, and a refusal must be made on the user's line, by the driver, with the
memory that will really be used. Placements and bytes moved never depend on it.

A value is stored when:

| When | Why |
|---|---|
| An exchange or a view needs real memory | A stencil of a stencil would otherwise grow fivefold at each step |
| It is broadcast by its reader | Or `cos(lat)` would be worked out for every member |
| It is read a second time, and is dearer than reading its result | So that fusion is never the slower way. If the first reader is still unsent, the store goes in ahead of it |
| It is read a fourth time, however cheap | A loop would pay the difference for ever |
| It keeps more than 1.5 shards of dropped arrays alive | `total = total + load(k)` would otherwise hold 48 arrays |
| It may raise | The error must name its own line |
| `mesh.wait()` | Everything issued must have finished |

## What was tried

All on one 32-core EPYC machine, `run` alone, 4x8, the two commits of a pair in turn. Each range is
six runs, three of them the first of a new mesh.

| Commit | What it adds | medium, s | small, s |
|---|---|---|---|
| | By hand | 6.0-6.6 | |
| b4e4e0f | Fusion, with NumPy on tiles | 25.7-32.9 | 1.0-1.5 |
| b61db48 | Compiled loops (`compiled-loops.md`) | 10.5-11.8, and 9.3-11.2 in the next pair | 0.64-0.98 |
| 406d4eb | Writes that bypass the cache; reductions that share a pass | 8.1-9.0 | 0.68-1.05 |

Real peak memory went from 10.5 ensembles to 3.3. `speed-targets.md` has the peers.

**How we knew the bottleneck.** Count a read of the ensemble as one unit and an ordinary write as
two, since the line is fetched first. By hand, a cycle is 13 units and takes 38 ms a unit. With
compiled loops ours was 21 units and took 40 ms a unit. So the arithmetic no longer mattered, and
only fewer units could help. Non-temporal stores take away five. Running `mean`, `std`'s mean, the
density and `max` in one sweep takes away three more.

**That count promised 6.5 s, and we got 8.4.** The two changes were measured together, so we do not
know which fell short. Our guess is that a tile is now computed and then copied, so that a core's
reading and writing no longer overlap, and that the sweep's accumulators leave the second-level
cache. 16x32 barely moved (14.8-16.1 s to 14.0-15.6 s).

**Sending early cost memory.** Batches first left after every 64 MiB of results, to keep workers
busy. But a drop can only be moved back to a value's last use within one batch. With batches of 512
instructions the old ensemble goes as soon as `anomalies` is stored, though the caller still has a
name for it. That is why the real peak is 3.1 ensembles of arrays where the ledger predicts 4.1.

## Other programs

`benchmarks/fusion.py`, 8192 by 8192 elements, 406d4eb, best to worst of three, in ms:

| | Fused | `fuse=False` |
|---|---|---|
| Masked mean, float32 | 62-65 | 72-88 |
| Softmax, float32 | 52-61 | 48-54 |
| Speeds, last dimension 3 | 42-48 | 127-131 |
| `x + x.T` | 444-489 | 462-488 |
| Anomalies, broadcast both ways | 52-64 | 69-78 |
| Hashing, int16 | 12-23 | 80-95 |
| Relaxation, reading a scalar each turn | 243-266 | 1373-1470 |
| Heat equation, in place on slices | 365-391 | 611-643 |
| One costly array, read six times | 185-189 | 240-250 |
| Complex arithmetic | 26-31 | 81-88 |

Softmax is the one that may have lost: the ranges overlap. `x + x.T` is all exchange.

## Wrong guesses

- We first kept one weak reference from a value to the user's array. `x.redistribute(same)` shares
  a value, so when the temporary died the value looked dropped, and `wait()` left it unstored. The
  tests of real memory caught it.
- We meant to tell `sum(exp(x))` from `y = exp(x); sum(y)` by reference counts. Waiting until the
  batch leaves needs no such trick: by then the temporary has gone.

## Not done

A view or a reshape stores its operand. Letting them pass through a formula would save `anomalies`,
three more units a cycle.
