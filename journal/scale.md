# What broke with size

[Earlier runs on many machines](earlier-scaling.md) has the results and their conditions. This is how we got them, and what was changed.

## Work that grew with the square of the machines

These were found by reading, and changed before the large runs, so there are no figures for the old code.

| What | Now | Not chosen |
|---|---|---|
| Every node's repair thread fetched the list of all machines, five times a second while any was joining | Only the head repairs. Nobody could without a head anyway, as it has the list | A longer pause, which leaves the storm at start-up |
| Every node called the head each second, and the broker every raylet | Both slow down beyond about 200 machines. Meshes have their own deadlines, so errors come no later | A tree of nodes: a second tree to mend |
| Ray sends each machine's changes to every other, one message each | Batched, by two of its settings | |
| A waiting worker went over all its links in Python whenever one was ready | It touches only those that are ready | |
| A small all-gather along one long axis linked every pair of ranks | Beyond 64 ranks it goes by the all-reduce's tree, with bytes ORed, for twice the traffic | Gathering to every 32nd rank first, which leaves those with a link to everyone |

Planning is linear: a dry run of the job at 3 TB took the driver 0.4, 1.3 and 3.7 s of processor time
for 1,000, 4,000 and 16,000 ranks (on a busy computer). Choosing a mesh's machines was not, at 15 ms
for 1,000 and 220 ms for 4,000; it no longer searches until the last one.

Left as they are: each worker gets every endpoint (linear), and a large all-to-all or sort links every
pair of the ranks that it spans, as it must unless data is relayed.

## 1,000 machines

256 were clean at the first attempt. There was time for one cluster of 1,000, held for under 17
minutes, of which 10 went on getting it. So we first ran 25x40 on one computer, and counted links. In the main
job the median worker has 34 peers and nine in ten have at most 52, mostly from sorting along rows.
Rank 0 has 999, since an array under 256 KiB is saved as one block. Reading then found three things,
which were changed without having been seen to fail:

- A door drops its oldest callers beyond 512. Workers called again, but a disk's callers did not, and
  all 1,000 ranks read a replicated array from one disk at once.
- Joining nodes called a head that was still starting five times a second each.
- Ray asked every machine for its load each second, for an autoscaler that we do not run.

A fault can reach a machine long after it is ordered, so each worker starts a witness process
(`benchmarks/cluster/scale_witness.py`). It is started only for the faults: a thousand one-core machines
that each look for their worker a few times a second would always have one holding up a sum.

**What broke.** The first job's save failed with "Connection timed out" between ranks 11 and 304,
which had not talked before. It was no storm of ours: by the layouts, rank 11 needed about a dozen new
links. Its kernel counted six connections given up and 62 repeated SYNs, and the network's own monitor
listed dead tunnels to rank 5, which had the same part in that save, 20 to 40 s later. An error was right, then. But it
came from the kernel and not from our deadline. We cap the pause between retransmissions at 2 s, to
see a healed cut soon, and the kernel gives up after a *count* of tries: about 15 s for a new link, and
by the same arithmetic about 27 s for an old one. So `deadline=60` would not have helped. Both limits are now
lifted. A moderate `TCP_USER_TIMEOUT` will not do, as it also ends a link whose peer is merely not
reading. The price is that a closed socket to a vanished machine lingers, with a packet every 2 s.
The second and third jobs ran with this change, and were right, but show nothing about it.

**Left as it is.** Loading took 4 to 10 s, with the head's disk server at 82% of a core: it serves
each replicated array to every rank. Reading once and passing it down a tree would mend that. The repair's
look asks every disk about every array, every 35 s. Ray's head process used two cores while machines joined and
a fifth of one afterwards, and grew from 450 to 780 MiB over eight meshes; we did not see where that ends.

## The head's whole core

At 518 machines the head's `skerry node` used a whole core. Its followers call it 200 times a second in all, and each call was a new TLS handshake and a new thread.
`benchmarks/head_load.py 128 512 1000` showed the same on one computer, which was busy, with threads for followers. Each figure is from one run of 20 s.

| Followers | 128 | 512 | 1,000 |
|---|---|---|---|
| A link for each call: share of a core, and memory | 77%, 53 MiB | 100%, 55 MiB | 101%, 57 MiB |
| **Each follower keeps its link** | 10%, 62 MiB | 15%, 91 MiB | 16%, 122 MiB |

The price is a socket and 70 KiB for each machine. Fewer calls would have cost nothing, but the store would then ask a dead machine's disk for longer. Ray's own sockets and memory are unchanged.

## A crowd at start-up

A run on 1,000 real machines was attempted with the present launcher, and its record was lost. There was not enough time on machines left for another, so
[1,000 nodes shared 125](../docs/scaling.md#1000-nodes-on-126-machines).

Before that, `benchmarks/head_load.py 1000` started 1,000 followers together with a head that had one core. While the head's Ray was starting, each follower made two
new TLS links every few seconds, gave up on each after 2 s, and called again. A driver that had no answer in 2 s took the head for a cluster that Ray had started.
Each row is one run, on a computer that was overloaded several times, so the seconds are only hints.

| | All were listed after | The driver was told |
|---|---|---|
| Before | 39 s | Twice that the cluster was Ray's own |
| Followers wait longer each time | 28 s | The same, five times |
| **They also keep one link to each head from the first call, and the driver waits for a port that has accepted it** | 23 s | Once that nothing had answered for 10 s |

*Wrong guess:* that the probe for Ray's daemons could tell a busy node from none. It needs the process to answer, which is just what a busy one does not do.

**Left as it is.** Ray's server holds 15 sockets and 3 MiB for each machine that is in a mesh. The driver holds a link to each machine's pilot. A mesh of 1,000 took 36 s to start, where
our own queue had taken 3 to 8 on 1,000 real machines. Each pilot is a new Python process of Ray's, and eight of them shared two cores; how much of the time that explains was not measured.

**A small head lowered everyone's limit.** A mesh of 16 that asked for 2.5 GiB a worker was given the head, which offered 256 MiB, while a large machine stood idle. Machines with too
little memory are now taken only if the others cannot hold the mesh.

## Weak scaling: 63% to 79%

At first 64 machines took 44.2 s and four took 27.8 s, and the model left 7 s unexplained. Each machine's
own counters showed about a quarter of its processor time in the kernel, more than its traffic could account
for. Logging a worker's allocations found why. Freed shards are kept as *spares*, but are let go before
they could raise the peak, and a request for 8 MiB let go of a whole spare of 256 MiB. So every cycle took
two fresh shards from the system. On one virtual machine, whose host takes back free pages, that cost about
3.6 s of processor time a gigabyte. A large mesh pays the worst of its machines at every step, so it should
suffer more from that than a small one.

A spare now loses only as much of its end as is needed, and spares last through a second of idleness rather
than a tenth. On four busy local workers the kernel's time fell from 31 s to 14 s. "Medium" on an idle 32-core computer,
start-up to save and in turn with the old commit, went from 13.9, 12.8 and 12.1 s to 11.2, 11.6 and 11.9 s.
A pool that assembles any size from spare pages with `mremap` would waste nothing, but must track each piece.
It was not built, as by the sizes logged, trimming leaves about a tenth of the fresh pages.

Three clusters of 64 then took 34.3, 46.4 and 38.8 s. Old and new code never ran on the same one, so part of the
gain may be luck. A trace (`sk.record_trace`) of the first shows where the rest goes. The median worker computed for 15 s
and the slowest machine's for 20.5. Of the median's 18 s of waiting, 9.7 were in the two all-reduces that follow
long computations, 5.5 in halos, and the rest in small collectives. The same machines were slow from one run to
the next, so giving them fewer ranks would help, and would change no bits. That has not been tried.

The transposition has [its own page](all-to-all-in-phases.md).

## The spare machine

The queue listed a recovering mesh's machines by name, so a spare that sorted first moved many
other ranks one machine along, away from their chunks. Three runs gave ratios of 1.81, 1.79 and
1.75. With the spare in the lost machine's place, two gave 1.72 and 1.57. But the undisturbed time
itself ranged from 27.6 to 34.4 s, so five runs show little.

Where the rest goes was then timed on one busy computer, with five nodes and a job of 15 s:

| Beyond redoing half the job | Seconds | Now |
|---|---|---|
| The broker waited for the dead machine's workers to stop, and so held the survivors' cores | 1.0 | 0.04 |
| Starting Ray's processes and ours | 1.2 | The same |
| Loading again | 0.3 to 1.2 | The same |
| Compiling loops again | Too little to see | |
| Touching fresh memory, which is slow in a virtual machine | Up to 2 | The same |

A fifth of each cycle is diagnostics, which the replay redid because their small results are live. It
now skips them (recovery-by-replay.md), and ran 701 instructions rather than 1,225. Together that should
take about 0.1 off the ratio. One pair of runs there gave 1.80 before and 1.50 after, which is mostly noise.
On 16 real machines, three runs then gave 1.43, 1.59 and 1.55.

## Wrong guesses

- **That placing ranks in tiles would mend weak scaling.** A machine with 2x4 ranks rather than 1x8 sends
  12 MB a step rather than 18. We tried it, by renumbering the ranks in the broker: 45.9 s against 46.4 s
  on one cluster of 64. Waits for halos fell by 1.6 s, and the slowest machine's arithmetic took the time
  back. It would also make sorts along rows dearer, so it was not kept.
- **That BBR's pacing slowed the halos.** With Reno on our links, `run` took 32.0 s against 34.3 s, but
  second, on warmer machines; and the transposition 18.1 and 16.5 s against 15.0 and 16.0. Not kept.
- **That more chunks would suit Dask on 64 cores.** Tuned, it took 60.6, 34.1, 30.3 and 33.6 s with 8, 16,
  32 and 64 chunks. With the stencil by hand, 32.2, 24.3 and 28.1 s with 16, 32 and 64.

## A prediction for 3 TB, before it was run

The real run, on 512 machines, is in [the scaling page](../docs/scaling.md). It needed 1.08 shards a worker, where this expected four.

**No run was larger than 128 GiB.** `benchmarks/scale_model.py`, deleted once the job had run at its real size, added up a fixed 1.8 s (the size
"small" on 64 machines), a machine's share of the ensemble at 71.5 MB/s (the slowest machine alone),
and the halos that leave it at 140 MB/s (the transposition). These rates are from an earlier cluster and
an earlier commit, as are the rows for 16 machines, and none was fitted to the runs below.

| Size | Mesh | Machines | `run`, predicted | Measured | Peak in a dry run | Measured |
|---|---|---|---|---|---|---|
| 2.1 GB | 8x8 | 16 | 4.6 s | 5.1 s | 147 MB | 105 MB |
| 8.6 GB | 4x8 | 4 | 36.5 s | 25.9 and 30.7 s | 1,149 MB | |
| 17 GB | 8x8 | 16 | 20.3 s | 24.6 s | 1,136 MB | 813 MB |
| 137 GB | 16x32 | 64 | 37.1 s | 34.3, 38.8 and 46.4 s | 1,149 MB | 822 MB |
| 137 GB | 32x16 | 64 | 41.5 s | 41.7 s | 1,149 MB | |
| **3 TB** | 16x32 | 128 | **358 s** | | **24.2 GB** | |

From 16 machines up, runs took from 8% less to 25% more than predicted. So on 128 four-core machines
like these, expect **6 to 8 minutes** for `run`, and 2 more to save at the 170 to 195 MB/s that each reached.
Loading from a cold disk was not measured. Workers held 72% of the dry run's peak, which would be
17 GB each. But `memory_limit` goes by the dry run's figure, so allow **25 GB a worker**, or 13 TB in
all. Each machine needs 47 GB of disk for every saved version of the ensemble.
