# Halos travel while the tiles run

**Problem.** At 3 TB each rank traded 141 MB of halo a cycle, and did nothing else meanwhile: about 21 s of the job.
A flow between those machines gives 40 to 130 MB/s, so the halo takes 1 to 2 s, and a faster forecast takes 0.6.

All figures are from one crowded computer, over loopback. Sockets were paced with `SO_MAX_PACING_RATE`, as
`benchmarks/halos.py` does. Four one-core workers held 50x10x540x540 each, and the designs took turns in one mesh. On 2x2 both
neighbours along x are one peer, so the busiest link carries 13 MB a cycle. Nothing here was run on a cluster.

## Each change by itself

| Seconds: median (range) | In turn | Hidden behind the reader | And begun by the stage before | Floor |
|---|---|---|---|---|
| Halo and forecast, 15 MB/s | 1.47 (1.27-1.61) | **0.90** (0.89-0.93) | | 0.87, the link |
| The same, 30 MB/s | 1.04 (0.84-1.10) | **0.65** (0.52-0.82) | | The forecast, 0.5-0.8 |
| The same, not paced | 0.63 (0.50-0.78) | 0.67 (0.51-0.79) | | |
| A whole cycle, 12 MB/s | 2.33 (2.17-2.48) | 1.96 (1.83-2.10) | **1.52** (1.41-1.61) | 1.2, and about 0.1 for other traffic |
| The same, not paced | 1.22 (0.98-1.59) | 1.21 (1.15-1.45) | 1.24 (1.17-1.49) | |
| A cycle of 32x8x181x181 on one machine | 0.086 (0.075-0.112) | 0.085 (0.078-0.097) | 0.084 (0.072-0.120) | |

| By a dry run at 3 TB | Before | After |
|---|---|---|
| The ensemble's halo, for each rank | 141.2 MB | 130.3 MB |
| Exchanges of `u`, `v` and `ocean` in the job | 39 | 6 |
| Peak, in shards | 1.062 | 1.085 between machines; 1.062 on one |

With a whole real shard on each of two workers, trading 65 MB took the thread 0.15 s of processor, of which packing was 0.05. Paced, it took
0.29 s, since the transport spun for 2 ms at each wait. Only the main thread should do that.

## The design

**The stage is the collective.** A halo's own instruction only makes a `Room`. The stage that reads it starts a thread, which trades it a slab at a time,
and joins that thread before it ends. A tile waits until what it reads has come and what it writes over has left. Both are found
from the tiles' boxes, so they hold for any order of dimensions. Slabs follow the outermost loop, and the next if that is short. Several halos are interleaved.

- *Rejected: a halo that runs on by itself,* with later instructions waiting for it. Small halos would queue behind a large one, three fields would arrive one after
  another, and the executor, cancelling and spill would all have to know. With the stage as the collective the executor did not change.
- *Rejected: interior tiles first.* Tiles are whole rows, so all touch the halo.
- **Threads start in different places,** and machines differ in cores. A fixed interleaving suits only one number of threads. So each rank sorts the slabs by how soon its own
  tiles reach them, and tells its neighbours that order first.
- **A link must not run dry between rounds.** The next two slabs are offered to the kernel. They cannot be sent by the transfer itself: within a machine a send ends
  only when it is received, and both sides would wait. We could not tell the gain of offering from the noise. With it, the link is 97% busy.
- **Cancelling.** A reader's trade never waits for a tile, so the stage may be abandoned at once, and then drains it. While the thread transfers, the worker's state is the main thread's.
- **Overlapping is each rank's own affair.** The messages are the same without it, so a rank that has spilled simply takes turns.
- **Views.** At first a halo was hidden only if the reader had its source as an input. That missed xarray's `diff` and `rolling`, `pad`, and any reshape. For those the
  halo's instruction now copies the edges, which costs as much memory again and needs no gate on writing. A halo that a lazy operand reads is still fetched in turn.

A wrong turn: a stage that does not work in place *released* its halo as it read it, and so had to wait for all of it. Only a test of something else showed that.

## Edges that leave early

To send the whole halo during the analysis would only swap `max(forecast, halo)` for `max(analysis, halo)`. So the two stages share it, in the ratio of their
estimated work, which is 2 to 3 here. The analysis goes by depths and the forecast by members, so each depth's edges leave for the first 20 members, as soon as the tiles have made them.

Within a batch the reader is known. Across `float(spread)` it is a guess: a stage's result had this halo last time, and the stage is running again.
The driver makes the guess, so the bytes and the memory are counted when they are spent, and a dry run with the same batches agrees. A wrong guess is forgotten. The main job
wastes one, 52 MB behind its last analysis. Guesses and kept halos are added to a schedule that already fits, so they never cause a spill or a refusal. They are keyed by the
workers' names for their sources, which never change their values, and all are forgotten at a cancellation or a recovery. A halo is kept from its second use, so a single call still moves what `explain` said.

*Not built: a second set of links,* on which a halo could also travel during the diagnostics and the driver's read. By estimate it would hide 0.4 s more of a halo that is longer than both
stages, and needs both transports to serve two threads.

## The seventh row

`concat([t[:1], t[:-1]])` is cut one row later than `t`, and so is all that is computed from it. Each widened step covered its own shard as well as what was asked of it, though nobody
read that shard. It now does so only if somebody does. Stencils written with slices, such as `x[2:] + x[:-2]`, had a spare row too.

## Compression was measured, and not built

Shuffle and lz4 shrank the job's own edges 1.25 to 1.28 times, at 3 to 5 GB/s to pack and 10 to unpack: 0.05 s a cycle. It saves time only where the halo outlasts both stages, which
at the real size means under about 25 MB/s a flow. Where tunnels take 7 processor-seconds a GB it might save 0.15 s of them a cycle. It would need lengths to be sent, and the bytes on a link could
no longer be predicted.

## Checks

With every halo hidden however small, 122 random programs of stages passed, and about 500 random loops of stencils with uneven and empty shards, one to three threads, slow ranks
and cancellations. With either half of a tile's gate removed, `tests/worker/test_fetching.py` fails.
