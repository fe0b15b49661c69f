# Successors: repeating one machine's work, and not everyone's

**Problem.** Any fault threw away every rank's work. On 16 machines one loss took the main job from 263 s to 496. The aims: at most 1.5 times, and better 1.3, with logs that cost under 3%.
[An earlier successor](mending.md) did not beat a restart, since it waited for the deadline and then loaded over one path. [Another entry](three-kinds-of-recovery.md) has the design of this one.

**On 16 real machines, two spares that share a machine's ranks met 1.5, and one spare did not. Neither met 1.3.** Those runs came before the fixes below. After them, [on 486 machines](losses-on-sixteen-machines.md), one spare cost 1.45 times for a loss halfway, in one run.

[A later entry](quicker-successors.md) cuts its fixed costs.

## Options

| Times the calm run, with the same bits. One run each on real machines | Stand-ins, halfway | 16 machines, at 56% | At about 70% |
|---|---|---|---|
| Every worker starts again | 1.90 | | |
| One spare's successor | 1.62 | 1.69 | 1.70 |
| **Two spares share the machine's ranks** | 1.42 | 1.38 | 1.46 |

The stand-ins are `benchmarks/cluster/successors.py`, with a core for each machine. [The real ones](losses-on-sixteen-machines.md) had two cores and 5.8 GB each, at 96a2bbe0, and the calm run took 130 s.
The last two rows are one mechanism, which places ranks one by one, so both are kept. The restart stays for all that a successor cannot do.
With no spare the survivors share the ranks, if they have the memory. At the real size they have not, and that way has no figure.

One spare read for 27 s and repeated for about as long. Both are bound by its two cores, so overlapping them would gain nothing. Of the read, our own code takes 7 processor seconds
(scaled from 2.3 GB on one computer) and the first touch of memory 11. The rest is, by subtraction, the network's tunnel. So only more spares cut much.

| Not built | Why |
|---|---|
| A spare that touches its memory while idle | About 5 s, by estimate. The host takes back free pages, so a worker would have to hold them on every spare before it knew its rank |
| Snapshots on a neighbour | One costs as much as the save |
| A flat control tree, so that no agent is above another | The driver would seal and send every batch 512 times, in every calm run |

## What the logs cost

The clock cannot see it on a busy computer. On four stand-ins with a fifth of the real depth, five times each way in turn, `run` took 13.6 to 16.5 s with logs and 14.5 to 17.0 without.
Timed directly, with a tenth of the depth, copying, checksums and writing took 0.22 to 0.28 s of a worker's 11 processor seconds, or 2.0 to 2.6%. Those ranks had three halos each, and most on a large mesh have four.
On 16 real machines one calm run with logs took 194 s, against 150 without on another day. That was the hosts' noise: two more took 130.

A dry run of the real job sends 1.95 GB a rank on 16x32, and 1.71 on 4x4. After the 88 s that loading and running took on 16 machines, a worker may have logged 4.2 GB. The job would have to take under 38 s to lose its logs.

## Hundreds of machines

These were found by reading. On 80 stand-ins an agent with 32 below it was then stopped halfway, and on 72 a leaf in the save. Each successor had caught up within a second of the deadline, with the same bits.

- **An agent with others below it had no successor,** which is 15 of 512. The driver now calls its children, who wait 8 s for that. Each is sent the unfinished batches again, and gives its latest answers again,
  and both ends pass over what they have had. If one of those children is lost too, it [now gets a successor as well](failover-simulator.md).
- **One slow disk ended everyone's logs.** Now one rank in 64 may lose its log, and only its own peers go without successors. Such a successor learns that late, after its load.
- **A successor called its peers one by one,** and a first packet can take seconds. It now calls all those of a transfer together. The gain was not measured.
- **A suspect that found no spare was not tried again** until the deadline, though a false alarm had freed one.

## Slow machines

Moving a shard costs a load, so it is better to choose before there is one. Four short probes were compared with the seconds that each of 32 real machines then computed for.

| Probe, on both cores; the median of three | Correlation | Put the two slowest first |
|---|---|---|
| Updating 256 KiB | 0.50 | Yes |
| 32 MiB | 0.45 | No |
| 128 MiB | 0.28 | No |
| The first touch of 128 MiB | 0.55 | No |
| **The first two together** | 0.57 | Yes |
| Those and the first touch | 0.62 | Yes |

The first touch was left out, as it varied twentyfold on a computer that had just freed memory. The two slowest machines computed for 1.4 and 1.5 times the median, and probed at 1.3 and 1.8,
so [the threshold of 2](seating.md) left out neither. It is now 1.2 while no machine has chunks, and 3 once they have. The pilot's probe is shorter than these, and its gain on a job has not been measured.

A machine that turns slow later is given a trial. One of four stand-ins ran for a third of the time from the tenth cycle of 100. The job took 33 s with a successor and 43 without, against about 23 (one run each).
At the real size, by arithmetic, that pays within 13 cycles for a machine that is three times as slow from early on, and not for one that is twice as slow.

## What went wrong

- **A load passed for computing until it had ended.** So a machine that was reading from afar was put on trial, and its successor held the only spare when another was destroyed. That cost 14 s of the 1.69 above.
- **Ray granted any 17 of 18 machines,** so some ranks were not beside their chunks. We first blamed the probe. It is now asked for the last mesh's. The runs with a fault loaded for 10 to 19 s longer than the calm ones,
  and this may explain only part of that, since the median rank's read doubled too.
- **Two seconds of lag replaced a sound stand-in** on a crowded computer. It now takes five.
- **A fault whose successor failed was counted twice,** so the restart checkpointed every few seconds. `no_spare_no_memory` went from 3.19 to 2.13 without that.
- **A checkpoint removed the one that the epoch began from,** and a new epoch had to wait for its 1% of the time. With a machine killed every 10 s, three of seven successors failed, and a job of 36 s took 85.
  Once faults are frequent, every checkpoint now begins an epoch, for 0.2 to 0.5 s. None of six failed, and it took 71 s.
- **A log's eight fresh blocks** took a move of 12 MiB shards to 1.44 shards and more. It now takes two at its start, and earns the others: 1.27, as without logs.
- **A log could take the disk that a save or a spill needed.** It now gives way to both.

## The hard faults

`benchmarks/cluster/hard_faults.py`, with six workers on five cores of a busy computer. The calm job takes under 8 s, so a second is 0.13. The first run came before the last fixes.

| Scenario | Target | Two runs | Why it misses |
|---|---|---|---|
| `worker_killed_at_25` | 1.25 | 1.38, 1.08 | Only once |
| `worker_killed_at_50` | 1.25 | 1.19, 1.21 | |
| `worker_killed_at_90` | 1.25 | 1.43, 1.57 | The target supposes a copy of each cycle's state. A successor repeats all 18 cycles |
| `worker_killed_in_save` | 1.25 | 1.28, 1.48 | The same |
| `machine_paused` | 1.25 | 1.38, 1.41 | Suspicion takes as long as its deadline of 3 s, so little is repeated meanwhile. Any sooner, and one late heartbeat would start a successor |
| `machine_turns_slow` | 1.25 | Just over 1.25, 1.30 | The job ends before the lag is worth a trial |
| `preemptible_machines` | 2.5 | 1.11, 1.59 | |
| `rack_lost_job` | 1.25 | 1.02, 1.36 | Three successors repeat half of the job |
| `no_spare_no_memory` | 2 | Stopped at 5, 2.13 | No machine has room for a successor, so all of the job is done again, with spill, on fewer machines |
| `long_loop` | 1.25 | 1.14, 1.16 | |
