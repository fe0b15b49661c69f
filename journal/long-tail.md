# The long tail of the main job

**Problem.** On 486 machines bb67c6d8 took [230 s, where the limit is about 62](time-at-three-terabytes.md). The aim was 138 s, or 0.6 of bb67c6d8 on the same machines, and a lost rack was to cost at most 1.25 times.

**Both aims were missed.** The job now takes 0.84 to 0.93 of bb67c6d8's time on the same machines, and a lost rack costs 1.33 times. [What stands in the way](#what-stands-in-the-way) is at the end.

## Why machines were borrowed

1. A fifth of `run` passes between the two stages of a cycle, when no machine computes. How much of that is the rounds of small collectives, how much their bytes, and how much the driver?
   Loopback has no latency and no tunnels, so one computer cannot say. Sixty-four machines are the fewest whose trees have two levels, as the full size's have.
2. What does each change gain on real machines, whose hosts take pages back and steal time? One computer has neither. The same 64 machines ran the old code and the new in turn.
3. Does the whole job gain on 486 machines, where every phase ends with the slowest of them, and does a lost rack still stall its successors? The tails of 64 machines are far shorter, and four lost machines are no rack.

## The options, on recorded times

These replay every machine's recorded time in every stage, and give the seconds of the two stages.

| Recording | The median machine's work | Two barriers a cycle, as now | One barrier | None, but for halos |
|---|--:|--:|--:|--:|
| bb67c6d8 on 486 machines | 42 | 99 | 96 | 91 |
| 64 machines, one run | 45 | 82 | 79 | 76 |
| 64 machines, another | 46 | 68 | 65 | 60 |

So **slack gains little**, since a starved machine stays starved for many cycles, and its neighbours wait for its halos. Computing the surface first would remove one barrier, for 3 s less its own cost. It was not built.
Leaving out the worst 1, 3 or 12 machines in hindsight takes the first row's 99 s to 89, 85 or 80. A simulation of early trials, which pay for their fetch and replay, took `run` from about 116 s to 112.

## What was built

| Change | Its gain by itself |
|---|---|
| **A node keeps the memory that its workers have freed,** for ten minutes, if it is a virtual machine whose host takes free pages back. A load was mostly the first touch of such pages | On 64 machines the median load took 4.4 to 5 s, where it had taken 5.3 to 10.9. On one computer, 3 GiB that had just been freed came back in 0.3 to 0.55 s, against 1.7 to 5.4. A node's first mesh gains nothing |
| **A machine whose host steals over a quarter of its time gets a trial within seconds,** and up to four do at once. In a long save, only one that is left far behind does. A machine that was replaced can still stand in for a lost one | It could not be timed alone on real hosts. The first full-size run replaced three starved machines, where bb67c6d8 had taken one to three minutes over each in the earlier study |
| **A checked loop keeps the unchecked one's schedule.** The earlier study's script had a `try` round the job, so `eigh` was checked at its call. That ended a batch halfway through the analysis, stored the mean in a pass of its own, and made the small inputs give way in every cycle | On 64 machines the median gap from forecast to analysis fell from 0.59 s to 0.19, and that back from 0.90 to 0.59. All the time between stages fell from 21.6 s to 13.2 |
| **A gather of a held array leaves with the first reduction,** and the first cycle's collectives are bundled too | None that 64 machines could show: outside a `try` the gaps were 0.04 and 0.52 s before, and 0.06 and 0.52 after |
| [A roll call of silent disks](lost-racks.md), and [second copies that know their racks](slow-machines-in-a-save.md) | The mesh was back 52 s after a rack's loss, where it had taken 130. A save's closing steps take 1 to 1.3 s, where 7 s had once followed the last rank |

The simulator of failover now starves machines too. It ran 900 to 2,000 such seeds after each change, and found no violation in the end. [A tester](readings/testing-the-long-tail.md) found three lesser bugs, which are fixed.

## Sixty-four machines

They had two Zen 4 threads and 8 GiB each. These are single runs.

| Seconds | Start | Load | `run` | Save | All |
|---|--:|--:|--:|--:|--:|
| fb21632b, inside a `try` | 4.4 | 18.4 | 109.9 | 57.6 | 190.3 |
| Now, inside a `try` | 4.8 | 16.5 | 99.9 | 62.2 | 183.4 |
| fb21632b, with no `try` | | | 85.0 | | |
| Now, with no `try` | | | | | 180.5 |
| Now, with four machines destroyed | | | | | 245.5 |

The logs of the third run were lost. Its workers' peak was 1.167 shards, which is unexplained, and later runs had 1.085. After the four losses the mesh was back in 57 s, with the same bits.
A load's last machines are now those that gave up on their own slow disk, and read 4.1 GB from a peer in 13 to 15 s.

**A wrong guess:** that a save's tail came from files that go round a slow disk too soon. The default took 43.7 and 50.7 s. With 30 s of slack for a worker's own disk it took 43.1 and 118.5, with slack for all disks 44.0, and with a tighter cap on uneven disks 52.0.
None was kept. The 118.5 s was one machine at under a third of the others' speed, which is why a machine that is left far behind is replaced even in a save.

## The full size

The mesh was 18x27 with 12 spares, in racks of eight, on virtual machines of two Zen 5 threads and 8 GiB. The bare links gave 41 to 254 MB/s, with a median of 156, so the limit is again 62 to 64 s.
The new code was 11881190. There was one run of each row, in this order, on the same machines and the same saved inputs.

| Seconds | Start | Load | `run` | Save | All | The median rank's read, and the slowest |
|---|--:|--:|--:|--:|--:|---|
| bb67c6d8, inside a `try` | 11.7 | 28.9 | 133.2 | 66.8 | **240.5** | 10.4, 27.2 |
| New, inside a `try`, as the nodes' first mesh | 10.3 | 28.3 | 122.5 | 61.9 | **223.0** | 6.7 |
| New, with no `try` | 8.6 | 22.4 | 96.9 | 55.9 | **183.9** | 4.0, 18.2 |
| New, inside a `try` | 10.3 | 17.1 | 118.7 | 55.0 | **201.1** | |
| The same, with a rack of eight destroyed in the sixth cycle | 11.3 | 22.9 | 163.4 | 69.3 | **266.9** | |

bb67c6d8 was not run without the `try`, so the third row has nothing to be compared with. The second and third rows' loads include 3 to 4 s in which the ranks moved to their chunks.
All five runs gave the same checksums for all nine results, which were within 3.7e-15 of the independent reference. A worker held at most 1.084 shards, and 1.103 in bb67c6d8.

This is the run of 201 s. It leaves out one rank, whose machine was replaced.

| Seconds | Half had finished | 90% | The last | Long tail | Up to the 90%, the workers were | Processors: programs, kernel, stolen, idle for a disk, idle | Why the last were last |
|---|--:|--:|--:|--:|---|---|---|
| Load | 4.9 | 6.8 | 16.5 | **9.7** | Loading 62% | 27, 15, 4, 5, 50% | They read from peers, and spent 47% in the kernel |
| 13 forecasts | 16.2 | 22.1 | 36.1 | **14.0** | Computing 74%, waiting for a halo 10%, for the slowest 15% | 53, 16, 6, 0, 25% | 9 different machines, which lost 14% to their hosts |
| 13 analyses | 19.8 | 26.1 | 40.8 | **14.8** | Computing 59%, waiting for a halo 40% | 56, 17, 6, 0, 21% | 7 different machines, which lost 26% |
| Between those | 23.2 | 23.9 | 24.9 | 1.0 | In collectives 82%, waiting for the driver 14% | | Waiting for others, and for the rank that is left out |
| The final sort | 3.1 | 4.2 | 4.8 | 0.7 | | | |
| Save | 38.1 | 42.1 | 53.2 | **11.1** | Working 86%, sending 117 MB/s and writing 225 | 21, 40, 13, 1, 26% | The host took 43% |

One very slow machine made three cycles take 11 to 14 s each, until it was replaced. In the other cycles the gap from forecast to analysis was 0.2 to 0.5 s, and that back 0.65.

| Single steps, in seconds | Typical | The slowest 1% | The slowest |
|---|--:|--:|--:|
| A forecast, with its waits | 1.27 | 3.26 | 3.84 |
| An analysis, with its waits | 2.67 | 10.5 | 10.8 |
| A rank's save of its shard | 35.9 | 43.1 | 50.7 |

## One computer

bb67c6d8 and 47f25095 ran in turn on 32 cores, with `--mesh 4x8 --seed 7411`. The host was busy in all but the last pair of each set.

| Seconds | bb67c6d8 | Now |
|---|---|---|
| `benchmarks/main_job.py --size medium`, from start to save | 9.51, 5.73, 6.11, 5.79, 4.25 | 6.25, 6.68, 6.02, 6.24, 4.46 |
| Of which the save | 1.44, 0.99, 1.05, 0.97, 0.94 | 0.99, 1.08, 1.10, 1.12, 1.03 |
| `benchmarks/variations.py`, the sum of its 13 runs | 43.7, 43.4, 39.7 | 46.5, 39.7, 41.6 |

The answers were checked, and both versions gave the same checksum and the same spreads. **One computer gains nothing, and may lose about 5%.** The new code's medians lie within the old one's ranges,
but its save took 0.05 to 0.15 s longer in four pairs of five. The cause was not sought. The variations were not run on separate machines, so no gain has been shown for them.

## What stands in the way

- **The median machine alone needs about 95 s:** 10 to start, 5 to load, 38.5 of work in `run`, 4 for the sort and 38 to save. The aim's 38 s for the whole save is the median machine's own time, at a link that gives 156 MB/s when it does nothing else.
- **Slow machines are a broad tail, and not a few outliers.** Their work in `run` took 24.6 s at least, 38.5 at the median, 49.4 at the 90th percentile and 69.0 at most. Each stage ends with its slowest, so the replay above is still at 80 s without the twelve worst.
- **A replacement is never early.** It must fetch 6 GB from a peer, which takes 13 to 16 s, and then repeat the finished batches. A machine that turns slow in mid-job holds up about three cycles.
- **A lost rack** costs the 15 s in which it is found silent, the fetch, and the repeating of 20 batches. Only a checkpoint or more spares for each rank would shorten that.

These were weighed and not built.

| Change | Why not |
|---|---|
| Racing a spare during the load | A trial repeats only finished batches, and its fetch takes as long as the slowest load |
| Remembering slow machines from mesh to mesh | Stolen time names them again within seconds, and a rank that moves loses its local copy |
| Answering the script before the other reductions, between machines | It adds a round of messages to each cycle, for a gap of 0.65 s |
| Starting new trials during a save | A trial must fetch a shard and repeat the whole job, which takes longer than most saves |
