# Where the main job's time goes

## The question

At 3 TB the median rank once computed for 52 s of a 97 s `run`, and even the rank that waited least waited for 28 s. What do they wait for: slower processors, other tenants, or the network?
Totals for each rank cannot say, and one computer has none of those causes. So every rank's steps and every machine's processors, links and disks are now recorded against one clock.
Sixteen machines rehearse that. Only the full size has the tails of 500 machines.

    python benchmarks/machine_log.py DIR/machine.log    # on every machine
    python benchmarks/full_size.py --cluster HEAD --mesh 18x27 --shard 50x50x480x640 --spares 2 --memory-limit "7 GiB" \
        --scratch DIR1 DIR2 --weights weights.npz --timeline OUT --machine-log DIR/machine.log --steps floors inputs calm
    python benchmarks/where_time_goes.py OUT/timeline-*.npz

## The full size, before any change

This is all 3 TB, at ce3dfb3b, on 486 two-core Zen 4 virtual machines of 8 GiB. **It is not 512 workers, since no more than 500 machines could be had,** so each shard is 5% larger.
There was one run, with no fault injected, and the nodes had `--patience 60`. The heat of every cycle and four patches were within 3.5e-15 of the reference. The clocks agreed within 0.05 s.

**It took 305 s, which is 4.6 times the limit of 66 s.** Older code once took 167 s on other machines of this pool. The hosts were far busier this time, and the two figures say nothing about the code.

| | Took | Limit | Half had finished | 90% | The last | Long tail | Up to the 90%, the workers were | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| Start | 10.9 | 2 | | | | | Not yet running | Not measured for each machine |
| Load | 32.2 | 6 | 11.3 | 16.1 | 30.6 | **14.5** | Loading, or done and waiting. Processors: 14% programs, 44% kernel, 6% stolen, 2% idle for a disk, 35% idle | The host took 53% of its processors |
| 13 forecasts | 68.8 | 9 | 22.0 | 30.8 | 68.8 | **38.0** | Computing 70%, waiting for a neighbour's halo 15%, waiting for the slowest 15% | 10 different machines, which computed throughout and lost 42% to the host |
| 13 analyses | 75.9 | 21 | 27.1 | 36.0 | 75.9 | **39.9** | Computing 51%, waiting for a neighbour's halo 48% | 7 different machines, which lost 43% |
| Between those | 25.1 | 0 | 22.9 | 23.7 | 25.1 | 1.4 | In small collectives 74%, waiting for the driver 18%, computing 7% | Waiting for others |
| The final sort | 8.5 | 1 | 6.0 | 7.1 | 8.5 | 1.5 | Sending and receiving 68%, waiting for the driver 20%, computing 12% | A slow link. Its host took 59% |
| Save | 81.3 | 27 | 40.5 | 51.3 | 79.7 | **28.4** | Coding, sending (96 MB/s) and writing (185 MB/s). Processors: 17% programs, 32% kernel, 17% stolen, 1% idle for a disk, 33% idle | The host took 61%, and it had 13% idle |
| **All** | **305** | **66** | | | | **124** | | |

The rows of `run` add up to 178 of its 181 s. A stage's row begins when the median rank starts it. Sending has no share of its own, as it runs beside the tiles and its cost is the kernel's and the tunnel's: 11 to 12% of the processors during the stages.

**How the limit is counted.** It is for machines that are all alike, with nobody else on their hosts.

- The start is that of a few machines.
- The load is the quickest machine's 6.3 s, which is mostly the first touch of 6.1 GB. The bare disks need 1.7.
- A shard has 768 million elements. A forecast needs 3 cycles of a Zen 4 core for each and an analysis 7, by their additions and multiplications. Two virtual processors are counted as one core at 3.3 GHz. The quickest machine took 36 s for the 30.
- The save sends 5.0 GB from each machine, and the sort 0.12. The median bare link gave 182 MB/s, with the slowest at 46 and the quickest at 280.

| Single steps, in seconds | Typical | The slowest 1% | The slowest |
|---|---|---|---|
| One machine's work in one cycle | 3.8 | 7.4 | 14.0 |
| A forecast, with its waits | 1.8 | 5.9 | 8.4 |
| An analysis, with its waits | 4.4 | 7.7 | 8.6 |
| The all-reduce after a forecast | 3.0 | 7.0 | 7.4 |
| A rank's save of its shard | 31.9 | 57.0 | 72.8 |

So **two fifths of the time is tail, and its cause is processor time that the hosts take.** The median machine lost 12% of its busy time in `run`, and a tenth lost over 28%. No rank had more work than another.
One straggler was given a trial after 160 s. Its replacement took over once the save had ended, and gained nothing.

## What would shorten the stages

These replay the recorded times of every machine in every stage. The two stages took 144 s, and the mean machine worked for 52.

| Design | Seconds | |
|---|---|---|
| One wait for everyone in each cycle, by forecasting the surface first | 134 | It adds a halo and a fiftieth of a forecast to each cycle, which I put at 5 s |
| Forecasting before the script has had its number | 133 | It overwrites the ensemble on a guess |
| Both | 120 | |
| No waits at all | 100 | The script reads a number from all the machines in each cycle |
| The worst 7, 15 or 26 machines of the first two cycles are replaced at no cost | 131, 110, 104 | A replacement needs 33 s to load, and must then catch up |
| The worst 7 or 50 of the last cycles are replaced in each cycle, at no cost | 125, 117 | |
| The 50 that had lost most to the host at the start, or in the load, are left out | 132 | With 15 left out, 143 and 133 |

A slow machine stays slow for several cycles, but not for the job: its times in consecutive cycles correlate by 0.84, and six cycles apart by 0.65. Lending it a neighbour's processors cannot pay, since sending a gigabyte costs it several times what computing a cycle on it does.

**My wrong guess** was that one sink would explain the kernel's share of a cycle. On four Zen 5 machines the busy samples were 68% our loops, 9% the worker in the kernel, 8% the tunnel, 6% Python, 2% copying and 2% sealing and checksums. No function in the kernel had over 3%.

## Sixteen machines

These were Zen 4 machines too, with the shard of 540 by 540. The job took 144.5 s, where its limit is about 58. A second run was slower, with one straggling machine, and was still saving after 165 s when the machines were given back. Neither run's answers were checked.

| | Half had finished | 90% | The last | Long tail |
|---|---|---|---|---|
| Load, 19.3 s | 12.9 | 16.6 | 18.7 | 2.1 |
| 13 forecasts | 18.6 | 22.9 | 25.7 | 2.8 |
| 13 analyses | 24.6 | 31.5 | 36.4 | 4.9 |
| Between those | 8.2 | 8.6 | 8.8 | 0.2 |
| The final sort | 2.2 | 2.5 | 2.5 | 0.0 |
| Save, 47.1 s | 31.5 | 38.4 | 42.7 | 4.3 |

The store had padded each block of 540 columns to 544. So the load fetched 630 MB a machine from its neighbours, and the save first moved 130.

## The same sixteen machines, in turn with 12385896

The question was whether the job gains from the balanced save, a load that trades no edges, and a repair that yields, and whether a lost machine costs a quarter if four spares share its ranks.
These were Zen 4 machines, whose bare links gave 156 to 313 MB/s from eight peers. Each row is one run. The last two were checked, and had the same checksums. The first was not checked.

| Seconds | Start | Load | `run` | Save | In all |
|---|---|---|---|---|---|
| 12385896 | 3.5 | 22.0 | 91.4 | 60.1 | 177.0 |
| be5ff0e0 | 2.5 | 17.6 | 80.1 | 41.3 | 141.5 |
| dd12c3e4, which also touches memory as it starts | 2.8 | 14.4 | 80.4 | 41.1 | **138.7** |

That is 0.78 of the old time, and **the target of 85 s is missed.** At be5ff0e0 the slowest machine of each round worked for 17 s in the load, 64 in the two stages and 40 in the save, and was idle for 3 to 8% of that.
In the save a machine used about 17 s of user time and 27 in the kernel, and lost 14 to its host. [The losses](floors-of-a-loss.md#real-machines) have their own entry.

## The full size again

The question was whether those changes shorten the tails of 500 machines, whether anything new costs more there, and what a loss costs.
It was a4126c39, on another 486 Zen 4 machines, with two spares. The bare links gave 43 to 283 MB/s, with a median of 183, so the limit is the same. The heat and four patches were within 3.3e-15 of the reference.

**It took 261 s, which is 4.0 times the limit of 66 s.** The hosts differ between the two sittings, so only the medians of the load say much about the code: touching memory early took that from 11.3 s to 5.5.

| | Took | Limit | Half had finished | 90% | The last | Long tail | Up to the 90%, the workers were | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| Start | 10.6 | 2 | | | | | Not yet running. A later restart of all of them took 4 s | Not measured for each machine |
| Load | 28.6 | 6 | 5.5 | 9.0 | 27.9 | **18.9** | Loading 54%, waiting for the slowest 33%, waiting for the driver 13% | The host took 55% of its processors |
| 13 forecasts | 52.9 | 9 | 20.7 | 27.4 | 52.9 | **25.5** | Computing 73%, waiting for a neighbour's halo 12%, waiting for the slowest 14% | 6 different machines, which computed throughout and lost 49% to the host |
| 13 analyses | 64.6 | 21 | 25.5 | 33.0 | 64.6 | **31.6** | Computing 52%, waiting for a neighbour's halo 47% | 7 different machines, which lost 49% |
| Between those | 27.4 | 0 | 24.9 | 25.9 | 27.4 | 1.5 | In small collectives 76%, waiting for the driver 17%, computing 6% | Waiting for others |
| The final sort | 7.6 | 1 | 4.2 | 5.9 | 7.6 | 1.7 | Sending and receiving 55%, waiting for the driver 32%, computing 13% | Its host took 54% |
| Save | 62.7 | 27 | 37.5 | 44.0 | 60.3 | **16.3** | Coding, sending (119 MB/s) and writing (218 MB/s). Processors: 19% programs, 35% kernel, 17% stolen, 3% idle for a disk, 24% idle | The host took 44%, and it had 12% idle |
| **All** | **261** | **66** | | | | **96** | | |

The rows of `run` add up to 153 of its 159 s. They leave out one rank, whose machine was replaced as a straggler 137 s into the job, and which may be the reason for some of the waits between the stages.

| Single steps, in seconds | Typical | The slowest 1% | The slowest |
|---|---|---|---|
| A forecast, with its waits | 1.6 | 5.3 | 6.0 |
| An analysis, with its waits | 4.1 | 5.8 | 8.8 |
| The all-reduce after a forecast | 2.5 | 5.2 | 5.5 |
| A rank's save of its shard | 36.2 | 51.0 | 58.9 |

**With a machine destroyed halfway it took 297 s, or 1.14 times as long, with the same bits.** A replacement began 2 s after the loss, read its shard in 15 s, and was level after 43 s. A straggler was being replaced at the same time.
The ratio is low because a replacement computes at a sound machine's pace, while the calm job goes at the slowest one's. On quiet hosts it would be higher.

## What stands in the way

**It is the processor time that the hosts take from a few machines.** The slowest machine of each round worked for 200 of the 261 s, and lost about half of that time to its host. The median machine worked for 90.
It cannot be given less to do. The quickest machine's stages took 34 s against a limit of 30, since the analysis is bound by its 50 multiply-adds for each element. And each byte of the save must leave its machine once.

Moving its work needs spares, and a way to tell early which machines will be slow. These replay both sittings, and replace machines at no cost. The figures are the seconds of the two stages.

| Machines replaced | 0 | 2 | 7 | 15 | 26 |
|---|---|---|---|---|---|
| The slowest in the load | 143, 117 | 136, 117 | 133, 117 | 133, 115 | 131, 110 |
| The slowest in the first cycle, from the fourth | 143, 117 | 143, 115 | 141, 115 | 130, 114 | 122, 113 |
| Those that turned out to be slowest, from the start | 143, 117 | 135, 112 | 123, 104 | 110, 91 | 103, 86 |

A machine's load correlates with its later work by only 0.5 to 0.6. So trying many replacements at once, and earlier, would gain 3 to 7% of the job with 26 spares, less what the replacements cost. It was not built.

What the library itself adds on the critical path is about a tenth, in pieces of 1 to 3%. These estimates are from the timelines, and none was built.

| Change | Seconds of 261 | Why not |
|---|---|---|
| Leave the diagnostics' collectives pending, and run all 13 cycles' together | 7 | It keeps 7 MB for each cycle, and a long loop would have to plan a new batch whenever that memory filled |
| Hide the driver's round trip behind them, as on one machine | 3 | The control tree carries only the last batch's replies |
| Gather the two bases before the analysis, and not between its collectives | 4 | Two more orders for the passes to weigh |
| Bundle the first cycle's collectives too | 1.5 | That cycle has no memory to spare |
| A save at the bare steps' cost in processor time | 8 | [A tenth was all that could be had](bytes-of-a-save.md#the-coder) |

## One machine's save

At "medium" the save takes 0.85 s, where a bare write once took 0.45. I guessed that its sync after every piece was the cause. These are three runs each on 32 quiet cores, from the commit dcfa8d77, and the answers were not checked.

| Seconds | |
|---|---|
| As it is | 0.88, 0.86, 0.87 |
| Each piece's write-back is started, and the file is synced once | 0.96, 0.93, 0.99 |
| That write-back is awaited too | 0.83, 0.90, 0.85 |
| Nothing is done until the file's one sync | 0.95, 0.96, 0.89 |
| One stream for each worker, and not two | 0.87, 0.93, 0.87 |
| Four streams | 0.97, 0.86, 0.84 |

None gains, so none was kept. On eight cores of another computer, a worker used its processor for 0.2 s of a save of 0.4, and its streams spent four fifths of their time waiting for the disk.
