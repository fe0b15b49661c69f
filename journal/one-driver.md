# One driver, and workers that all run one stream

**Problem.** Across 512 ranks, one that orders its collectives differently hangs the rest. Analysts
also work in notebooks, and want a shape error on the line that made it.

**Options.** Only the last was built. The figures for the others are [earlier measurements](earlier-measurements.md)
of systems that made that choice, so they compare whole systems and not the choice alone.

| | Tiny `a + b` | Main job, medium | Against it |
|---|---|---|---|
| Every rank runs the user's script (DTensor, Heat) | 9.6 µs, 76 µs | ~100 s, 64 s | Ranks can diverge. In DTensor, `max` of 3 values on 4 ranks raised on the empty rank and blocked the others |
| A scheduler hands out tasks (Dask) | 1,200 µs | 53-64 s | The driver's work grows with the chunks, which splintered from 8 to 2,184 in two cycles |
| One controller and a compiler (JAX) | 330 µs | 36-42 s, compiling aside | It refused to split 1,444 columns 8 ways |
| One driver plans, and every rank runs the same instructions | | | Each read is a round trip |

**Choice.** The last. The library's collectives cannot be misordered, since there is only one order.
Rules run once, on metadata, so errors are raised at the call and a 3 TB job can be planned without workers.

**The price.** A broadcast and reply to 256 forked workers took 4.2 ms, so an operation cannot wait for
one. Instructions are batched, and sent when the batch is full, the driver is idle, or a value is read.
It follows that an error in the data arrives late: see [faults](faults-as-values.md). Workers are forked
from one process a machine because that cost 3.3 MiB a worker and 0.3 s, against 46 MiB and 4.4 s for
an actor each.

**Checked by** `tests/test_processes.py`: 512 workers start and end, idle ones sleep, and none outlives a
killed driver, even if it is busy or frozen, or the driver left a forked child holding its sockets.
