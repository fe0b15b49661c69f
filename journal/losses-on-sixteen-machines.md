# Successors on 16 real machines

## The question

On stand-ins, a machine lost halfway costs 1.90 times with a restart, 1.62 with one spare's successor, and 1.42 with two spares sharing its ranks. There the successor has the waiting survivors' cores, and loopback for a link.
What does each cost where a spare has two cores, fetches 5.8 GB over a real link, and must touch its memory for the first time? And what do the logs cost a calm run on real disks?
Sixteen machines are the fewest on which a shard has eight holders. Each placement gets its own sixteen, so that they run side by side.

## What was run

`benchmarks/full_size.py`, with the real job's 5.8 GB on each of 16 two-core machines. **A** is 4x4, with one rank on a machine and one spare. **B** is 4x8, with two ranks on a machine and two spares, which share a lost machine's ranks.
A machine was destroyed without warning. Each row is one run, in the order given, and every run had its mesh's calm checksums. The machines shared hardware with strangers.

| Seconds, at 96a2bbe0 | A: all | Load | Back after | Times calm | B: all | Load | Back after | Times calm |
|---|---|---|---|---|---|---|---|---|
| Calm | 130.0 | 16 | | | 130.5 | 21 | | |
| Lost at about 60% of `run` | 219.6 | 29 | 55, from the deadline | **1.69** | 180.0 | 26 | 40 | 1.38 |
| Calm by mistake: the loss was ordered too late | 147.9 | 28 | | 1.14 | 132.4 | 25 | | 1.01 |
| Lost at about 70% (A) and 95% (B) of `run` | 220.6 | 35 | 64 | **1.70** | 190.7 | 29 | 50 | 1.46 |
| Lost in the save | 246.3 | 29 | 108 | **1.89** | 187.4 | 28 | 73 | 1.44 |
| **At 7c282b0a, with new inputs** | | | | | | | | |
| Calm | 129.1 | 18 | | | 118.3 | 12 | | |
| Lost at about 10% of `run`, or a quarter of the job | 183.4 | 30 | 33 | 1.42 | 119.2 | 14 | I destroyed a spare | |

So sharing the replay meets the target of 1.5, and one spare meets it only for an early loss. Neither meets the aim of 1.3. B was not measured at 25%.
A successor took 27 to 37 s to read a whole shard. With two, each read its half in 12 to 18 s, or in 28 to 30 during the save, and replayed it on two cores where it had had one.
No restart was run beside them; at 1df7273 one cost 1.89 times. Nor was a calm run made without logs, so their cost on real machines is not known.
An hour earlier, on other machines, ef6a9872 took 194 s (A) and 150 (B) undisturbed, with 106 processor seconds in `run` against 70 here. I suspected the logs, but these runs have them too.

## What it found

- **A load passed for slowness.** A rank that was reading from other machines got a trial successor, and the spare was still not free when a machine fell silent. That is why A's first successor began only at the deadline. Fixed in 4fbc9631.
- **Later loads took 25 to 35 s, and not 16.** Each site had one machine more than its mesh asked for, and Ray left out one that held chunks. 7bd0bc6d asks for the last mesh's machines.
  B's second load then took 14 s, but A's still took 30, with a median rank at 17 against 12. A cold cache on the host is my guess, and is untested.
- **[A save that went around a lost disk kept its shard](bugs/save-kept-the-shard.md),** and the next load ran out of memory on both meshes. Successors mended that too.
- **A slow machine was replaced once,** as A made its inputs, with a second left to gain. In the timed runs the slowest computed for 1.4 to 1.7 times the median, and no trial began.
- [The work on the loops](main-job-at-size.md) took A's `run` from 72.6 s to 63.4, and a worker's processor time from 70 s to 57. The save went from 39 s to 46; that run had a second, loop-mounted drive.
