# Earlier runs on many machines

These figures are of versions that have since been replaced, and were on [the scaling page](../docs/scaling.md), which has the current ones.
They are single runs unless a range is given. The first run at 3 TB was driven by hand, and the others by the scripts that they name.

## The first run at 3 TB

At commit `b86cd0c`. The job was unchanged, with no hints, on an ensemble of 50x50x8640x17280 `float64`.
Each worker had a virtual machine to itself, of two cores and 8 GiB. Saves went to the machines' own disks, in two copies.

    sk.Mesh((16, 32), cluster=HEADS, on_failure="recover", memory_limit="7 GiB", spill=False, spares=2)

The shard is 5.43 GiB in every column. The 16 machines had three cores, and a limit of 8 GiB.

| Seconds | 8 machines, 2x4 | 16 machines, 4x4 | 512 machines, 16x32 |
|---|---|---|---|
| Start a fresh mesh | 2.4 | 3.0 | 12.7 |
| Load and `run` | 109 | 138 | **581**, with one recovery |
| Save the results | 78 | 57 | 201 |
| From start to save | 189 | 198 | **797** |
| The most resident memory on any worker, in shards | 1.08 | 1.08 | **1.08** |

172 s into the large run, a link between two live workers was silent for 15 s. The mesh recovered by itself, which took 173 s.
Even without the work that was lost, the job would have taken about 3.2 times as long as on 16 machines, so **it does not yet
scale well**. The machines shared hardware with strangers and differed in speed by two times or more, and above 256 machines
their network can delay a first packet by seconds. How much of the loss is theirs was not measured.

One machine was then destroyed, and these were checked:

| | Result |
|---|---|
| Load the results on 32x16 | The same checksum as before the save, in 195 s and 1.04 shards |
| Swap the two mesh axes' dimensions, with the source dropped | 2.9 TB moved in 163 s, in 1.06 shards, with the same checksum |
| Four patches of 16 by 16 points, recomputed by NumPy from the saved inputs | Within 6.2e-16 |

The checksum misses the lowest bits of small values, and a reordering within one member. The patches used each cycle's weights from
the run itself, so they do not check the sums that give those. On the smaller clusters, a limit of 6.5 GiB was refused at that commit.

## Conditions of the earlier runs

Virtual machines with AMD EPYC processors and 4 GiB a core, about 1 ms apart. Their traffic went through tunnels that use
their own cores, and they shared hardware with strangers: the same work took from 15 to 30 s on different machines at the same
moment. The driver had a machine to itself. All that follows was before [stages](stages.md), and with our own queue in place of Ray's.

## The main job on 512 workers

64 four-core machines, a 16x32 mesh (two workers to a core), and an ensemble of 128 GiB:

    python benchmarks/cluster/scale_job.py --cluster HEAD --workers-per-core 2 --size 32x16x4096x8192 --again 32x16

| Start-up | Load | `run` | Save | Peak on a worker |
|---|---|---|---|---|
| 1.8 s | 2.4 s, from the page cache | 38.8 s | 12.5 s | 840 MB, or 3.1 shards |

What was saved met its invariants to 3e-16, and a second run on 32x16 to 1.5e-15. At the size
"small", on 16x16, the same cluster matched NumPy to 1.1e-15.

With the shard fixed at 256 MiB (`--copies` runs the smaller meshes on all 64 machines at once):

| Machines | `run`, seconds | | Speed of a worker |
|---|---|---|---|
| 1 | 23.4 (18.4 to 32.5 over the 64) | `███████████████████████` | 131% |
| 4 | 30.7 (27.4 to 33.8 over the 16) | `███████████████████████████████` | 100% |
| 64 | 38.8, twice | `███████████████████████████████████████` | **79%** |

The aim was 70%. A mesh goes at its slowest machine's pace, and the slowest machine alone took 32.5 s,
so all 64 together had 84% of its speed. The figure depends on which machines one is given. On a second
cluster it was 75% (25.9 s and 34.3 s). On a third, whose slowest machine computed for 31 s against
a median of 19, `run` took 46.4 s; four machines were not timed there, and it may have been under 70%.

## A full transposition

Every pair of workers trades. `benchmarks/cluster/scale_transpose.py` checks each element, and after each
run streams the same bytes over bare TCP. This is the 128 GiB, on the same 512 workers and 64 machines.

| Run | Seconds | MB/s out of a machine | Bare TCP's | Share | Peak, in shards |
|---|---|---|---|---|---|
| 1, which makes the links | 12.2 | 173 | 191 | **90%** | 1.22 |
| 2 | 13.5 | 156 | 120 | 130% | 1.20 |
| 3 | 14.0 | 151 | Stalled past the mesh's deadline | | 1.22 |

The aim was 70%. Bare TCP's own rate varies: its best on that cluster was 205 MB/s, of which our worst
is 74%. On the third cluster above, the transposition took 16.3 s, and bare TCP was not timed.

## Against Dask

16 four-core machines, the size "medium" (2.1 GB). All of Dask's results, and Skerry's first, were checked.

| | `run`, seconds | Times slower |
|---|---|---|
| Skerry, 8x8, three runs | 5.0 to 5.2 (7.8 to 8.2 with start-up, load and save) | |
| Dask 2026.11, tuned, the best of four chunkings | 30.3 | 5.8 |
| Dask with the stencil rewritten by hand, the best of three | 24.3 | 4.7 |

Dask had one process of four threads on each machine, and its inputs already in memory. To repeat
it, use `benchmarks/main_job.py --cluster`, and `benchmarks/peers/run.py dask --set scheduler=`.

## Losing a machine

16 four-core machines and a spare, the size "large" (17 GB), from load to save, with
`on_failure="recover"` and a machine lost halfway (`benchmarks/cluster/lost_machine.py --times`).

| Fault | Undisturbed | Disturbed | Of which, to detect it | Ratio without that | Bits |
|---|---|---|---|---|---|
| Power cut | 30.9 s | 44.9 s | 0.8 s | 1.43 | the same |
| Pause | 28.4 s | 61.7 s | 16.5 s | **1.59** | the same |
| Power cut | 31.1 s | 49.0 s | 0.8 s | 1.55 | the same |

The aim was 1.7. Half the job is done again, but for its diagnostics, and starting and loading again
add some seconds.

## Many machines

One cluster of 1,000 machines, with one worker on each. All had one core but the head, which had
eight, gave the mesh one, and ran the driver. All had joined about 22 s after the last was told to
start. The nodes were given `--patience 90` for safety. It was not needed: up to the second job
below, none but the one that was cut off had gone 5 s without an answer from the head.

    python benchmarks/cluster/scale_mesh.py --cluster HEAD --machines 64 256 1000 --job 16x4x400x800 --faults 3

| Machines | Start-up | A sum and a read, median of 200 | | 95th percentile | Most on a worker | On the driver |
|---|---|---|---|---|---|---|
| 64 | 2.7 s | 6.4 ms | `██████` | 11 ms | 39 MiB, 47 files | 58 MiB, 39 files |
| 256 | 3.2 s | 10.7 ms | `███████████` | 16 ms | 40 MiB, 53 files | 61 MiB, 39 files |
| 1,000 | 3.2 to 7.5 s | 13.8 to 16.4 ms, in five sets | `███████████████` | 21 to 38 ms | 42 MiB, 80 files | 67 MiB, 39 files |

So 1,000 machines cost **2.2 to 2.6 times** what 64 do, and the aim was 3. An earlier and noisier
cluster of 256 gave 3.5, 5.4, 14.1 and 20.6 ms on 4, 16, 64 and 256 machines.

The main job ran on 25x40, at 16x4x400x800 (164 MB, so it tests links and not arithmetic).
**The first of three attempts failed.**

| Attempt | Load | `run` | Save | Outcome |
|---|---|---|---|---|
| 1 | 4.3 s | 9.0 s | | `MeshError` in the save: two machines could not connect for about 15 s |
| 2 | 5.2 s | 10.5 s | 3.0 s | Matches NumPy to 1.4e-15 |
| 3, with another seed | 5.3 s | 8.8 s | 1.8 s | Matches NumPy to 1.3e-15 |

That network sets up a tunnel when two machines first talk, and it reported some of its own as
dead just afterwards. But the failure also showed a bug: the kernel gave up on a link after about 15 s,
whatever the `deadline`. That was fixed on the spot. The later attempts kept the default deadline
of 15 s, so they probably owe more to the network than to the fix. On such a network, raise it.

After the job, the median worker had 56 MiB and 47 files, and the driver 102 MiB and 39 files. One
worker had 1,011 files, as a small array is saved by one rank, which hears from all. Most of the load
is probably every rank reading the same few small arrays from one disk. Both have been changed since, and not
measured again: a rank gathers from at most 32 others, and the driver reads small arrays for a large mesh. By the end, Ray's head process had 780 MiB and 7,053 files, so its machine needs
a hard limit on open files well above that.

Faults in a loop of sums, on all 1,000. Seconds are from when the struck machine was last known to be
in touch, by its own clock, which is up to a second before the fault. The aim was 30.

| Fault | The driver's error | Workers gone from all 999 others | And from the struck machine |
|---|---|---|---|
| Power cut, with the kernel back at once | 1.2 | 1.2 | |
| A machine that relays for 32 others is paused | 17.0 | 17.1 | As it was woken |
| A machine is cut off | 17.4 | 17.4 | 18.3 |

## The same shard on 16 and 64 machines

`benchmarks/full_size.py` does a whole sitting unattended. It times the bare disks and bare TCP, makes the inputs, runs and checks
the job, and runs it again with a machine destroyed. These were on the same kind of two-core machines.

    python benchmarks/full_size.py --cluster HEAD --mesh 8x8 --spares 4 --memory-limit "7 GiB" --scratch DIR

| Seconds | 16 machines, before stages were compiled whole | 64 machines, after | 64 machines, at `03e70f8` | 16 machines, with the present scheduler |
|---|---|---|---|---|
| Start a fresh mesh | 6 | 7 | 7 | 3 |
| Load and `run` | 111 | 88 | 82 | 71 |
| Save the results | 66 | 73 | 68 | 91 |
| **From start to save** | **183** | **167** | **156** | **165** |
| The same, with a machine destroyed halfway | | 251 | 246 | |
| The same, with one destroyed 107 s in, during the save | | | | 322 |
| Computing, for the median rank and the one with most | 72, 82 | 34, 45 | 37, 48 | 38, 41 |
| Waiting | 29, 34 | 41, 48 | 33, 40 | 22, 29 |
| Reading | 11, 13 | 13, 18 | 11, 15 | 10, 13 |
| Writing | 44, 64 | 50, 69 | 47, 63 | 63, 87 |
| The floor for reading: the bare disk, from its host's cache | 1, 3 | 2, 4 | | 1, 4 |
| The floor for writing: two copies to the bare disk, or one over bare TCP | 37, 41 | 30, 70 | | 74, 90 |

The columns are of different code, so they do not show how the job scales. The last is `7369db9` with second copies spread evenly, on a network that was
half as fast. Its save went at the pace of the slowest bare link. [The journal](seating.md) says what was tried on the tails,
and why [a lost machine](mending.md) costs 1.5 times, or 1.95 during the save, where the aim was 1.25.

In the sittings of all but the third column, four patches of the final ensemble and every cycle's surface heat were within 4.2e-15 of
`benchmarks/reference_weights.py`. That works out the weights by another method, shares no code with the library, and takes nothing from the run.
Every run on 64 machines, disturbed or not, gave one checksum, which covers every bit and its position. So did the last column's two runs.

## The main job at 3 TB, at 647f694

In January 2027, at commit `647f694` with the fix of `55a248d`. The job was unchanged, with no hints, on an ensemble of 50x50x8640x17280
`float64`. Each of 512 workers had a virtual machine of two cores and 8 GiB, and there were six spares. Saves went to the machines'
own disks, in two copies. One script did it all, but for destroying the machine that it named:

    python benchmarks/reference_weights.py --size 50x50x8640x17280 weights.npz
    python benchmarks/full_size.py --cluster HEAD --mesh 16x32 --spares 6 --memory-limit "7 GiB" --scratch DIR --weights weights.npz

| Seconds, one run each | Undisturbed | With a machine destroyed | At `b86cd0c` | The floor: median machine, and slowest |
|---|---|---|---|---|
| Start a fresh mesh | 17 | 17 | 13 | |
| Load and `run` | 148 | 273 | 581, with one recovery | 4 and 6 to read a shard, from the host's cache |
| Save the results | 118 | 125 | 201 | 45 and 89, over bare TCP |
| **From start to save** | **283** | **416** | 797 | |
| The most that a worker held in arrays, in shards | 1.06 | 1.06 | | |

That is 1.8 times what the same shard then took on 64 machines. The median rank computed for 42 s (the busiest, 65), waited for 79, read for 14
(the slowest, 27) and wrote for 56 (87). So waiting and the save's tail are still most of the job. The machines shared hardware with
strangers, their traffic went through tunnels on their own cores, and above 256 machines that network can delay a first packet by seconds.

| Check | Result |
|---|---|
| Every cycle's surface heat, and four patches of the final ensemble, against `reference_weights.py`, which takes nothing from the run | Within 3.4e-15 |
| A checksum of every bit and its position in all nine results, after a machine was destroyed 154 s in | The same as undisturbed |

What was weak. The fault cost 1.47 times, where the aim was 1.25, and was mended in a way that has [since been deleted](mending.md). Reading each patch took about 35 s, since whole chunks are decoded.
While the bare links were being timed, one rank was taken to have stalled, while two machines had stopped answering; that mesh
recovered by itself. Resident memory was not recorded. The scheduler, the halos and the store have changed since, and have then run only on 16 machines.
The head's `skerry node` used 13% of a core over the sitting, where it had used a whole one.
