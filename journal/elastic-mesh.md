# An elastic mesh: its shape stays, and its ranks move

**Problem.** With the default limit, a loss with no spare restarted everyone, however little memory the job used. A mesh could not start on fewer cores than it asked for.
It never used a machine that came back (`machine_returns`: 2 ranks still crowded after 40 s). A machine at a third of the speed kept all its ranks (`two_speeds`: 4 left, and cycles 3.17 times as long).

**Outcome.** `failover/balance.py` has one pure function, `assign`. It takes each machine's cores, memory, ranks and speed, and returns the fastest assignment with the fewest moves. A test compares it with every assignment of small cases.
A loss, a notice, a new machine and a slow one are all inputs to it.

All figures are from four cores of a computer whose load was between 30 and 110. Each machine was a `skerry node` on one core. Nothing was timed on real machines.

| Case | Before | After |
|---|---|---|
| A machine is lost, and returns | A restart, and 2 ranks stay crowded | No restart. The ranks were home 10 s after the machine joined. With a restart's threshold for this move too, that took 28 s |
| One machine of three runs for a third of the time | 3.17 times | 1.36 and 1.25 times, with 2 ranks left. One run left 3 ranks, at 2.12 times, under a load of about 100 |

## Decisions

**The limit follows the most crowded machine.** `Spares` sets `Ledger.room` from any thread, and `Ledger.limit` is computed from it, so it also rises again.
A batch may be planned just as a machine is crowded. Each side writes its own figure and then reads the other's (`is_overfull`), so either the replacement is refused or the mesh restarts.

**New machines come in two ways.**

| Way | Used for | Why not for everything |
|---|---|---|
| Ray moves a dead machine's bundle to another machine, and the holder starts a pilot there | Spares, and machines that return | Ray did this already, and the cores were wasted. But it waits until the old machine is gone, and cannot enlarge a group |
| The holder reports idle cores. The driver checkpoints, gives its machines back, and asks again | `min_cores`, `scale`, and Dask | It restarts every worker, and another mesh could take the cores in between |
| A second group beside the first (not built) | | Ray would later move the dead bundle too, so the mesh would hoard machines |

**A move is made once staying has cost as much.** `Balance` adds up the computing that a better assignment would have saved. The threshold is one checkpoint for a replacement, and two and 2 s for a restart.
It triples after each restart or probe, until the mesh has been at rest.

**A slow machine must also fail a probe.** A large shard looks just like a slow machine, and a mesh that believed it would retire one sound machine after another. The pilots are timed for half a second while the workers rest.
My first windows lasted one second, and the simulator showed that they never added up: in each, either all machines computed or only the slow one did. A window now grows for as long as it shows a gain.

**Only whole agents are replaced,** since messages within one are not logged. So guests go home by replacement, and shedding or growing is a restart.

## Replay or a live copy

This is the study's prototype, with the main job on nine paced stand-ins of four ranks each. One machine leaves halfway. Each figure is one run over its calm run, and is good to about 0.15. Every run had the calm run's bits.

| Way | 1.03 GiB, calm 50 s | Half of that, calm 32-36 s | Seconds to hand over |
|---|---|---|---|
| Replay the whole epoch beside the job | 0.91 | 1.13, 1.01 | 16.6. In the shorter job it never caught up |
| Checkpoint, and replay from there (built) | 1.15 | 1.24 | 19.1. In the shorter job it never began an epoch, and I did not find out why |
| Copy the live shards (a prototype) | 1.00 | 1.16 | 3.5, 2.3 |
| Checkpoint, and restart everyone (built) | 1.13 | 1.96, beside other work on its cores | |

**The live copy hands over five times as fast, and was cheaper than a checkpoint by about the noise.** It was not built. Its epoch can bring back no other machine, so the next fault restarts everyone, and that is likeliest just when spot machines are being taken.
Its link would have to be sealed and checked. At 6 GB a machine, everyone would wait while one link carried it all. It is the thing to try next for short notices, and for a script that is inside one long operation.

## A machine is taken in every quarter

`benchmarks/cluster/elastic.py` has three machines and no spare. Each notice is of 30 s, and another machine boots as it is given. Three machines are a hard case, since crowding onto two costs 1.5 times by itself.

| Ranks to a machine | A crowding replacement takes over | Calm | Disturbed | Times |
|---|---|---|---|---|
| 2 | When it has caught up | 101 s | 151 s | 1.49 |
| 4 | When it has caught up | 129 s | 229 s | **1.78** |
| 2, in a job of half the length | Once it has loaded (built) | 65 s | 116 s | **1.79** |

Each is one run, with the same bits and no restart. I had guessed that a replacement beside other workers would catch up. It holds the mesh to its own pace, so it took up to 13 s with two ranks.
It now takes over once it has loaded, which took under 4 s. The longer jobs were not run again, so that gain is not measured by itself.
**The target of 1.5 is not reliably met.** With two ranks each swap cost about 13 s in both jobs, so a quarter must last over 25 s.
What remains is that ranks move twice: Ray offers the new machine only about 8 s after the old one has gone. A node that told Ray of its end, or a second group, would shorten that.

## What the tests found

- A mesh with too few cores queued for exactly `min_cores`, so Ray gave it those the moment that more came. It now queues for all, and the holder takes what is free.
- After a `scale` to too little memory, the mesh kept the small allocation, and could not come back.
- The lane `cluster-elastic` (seed 76001, 36 faults, 1,370 calls) reached `crowded machines` 34 times, `new spares` 11, `moves` 10, `moves by restart` 3 and `scaled` 3. No value was wrong.
  One save's refusal came 34 s after a fault, against the promised 30. The holder had waited 20 s for the pilot of a machine that was killed as it started. It now stops when Ray gives that machine up.

## Not done

- Only Ray replaces a spare, and only one whose machine has gone. A recovery that needs a new allocation asks for no spares. A new spare has no reserve.
- A Slurm job does not grow by itself. A machine that has shed every rank is not tried again until some other probe.
- A script that is inside one long operation makes no move until its next.
- The simulator ends a run at a restart, so it checks only the assignment that one asks for. No chaos fault is slow for long enough to shed ranks.
