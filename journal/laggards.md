# Slow machines: suspect by the job's figures, convict by others, and move by a planned recovery

> This policy has been deleted, with its benchmark. At 512 machines it named nine and moved none. On eight
> it blamed a processor during a load, and spent 58 s moving it. On 16 it did the same during a checksum, and
> then named the spare that it had moved to. A move costs a checkpoint, which at the real shard size takes as
> long as eight cycles. Machines are now chosen [before anything is loaded](seating.md).

**Problem.** A mesh goes at its slowest machine's pace. With other processes busy on one of eight
machines and a spare idle, the main job took 38 s in place of 27, and nothing said why. The aim: a job
of three minutes takes at most 1.4 times as long with one processor or link at a quarter speed.

**A job that sends much meets it with a slow link. The main job is on the line with a slow processor,
and misses it with a slow link.**

## Options

Only the chosen ones were built, so the others have no figures.

| Question | Chosen | Rejected |
|---|---|---|
| Who is slow? | The kernel's count of time queued for a core, or a probe that gives every machine the same work | Time spent computing, alone: uneven shards are normal. Time spent waiting, alone: everyone waits for a slow link |
| How to move? | Checkpoint or replay, fail the session, and recover | Sending shards straight to the spare. It would be quicker, but needs two generations of workers at once, and is a second way to keep the bits |
| When? | Once staying has cost what moving would | Predicting the job's length: the driver sees only the lines that have run |

A move that might be refused is never begun, so users' functions and files are checkpointed and not
replayed. The decisions are in `cluster/pace.py`, which is pure.

## Figures

Seven Ray clusters, each of five two-core virtual machines: a 2x4 mesh on four, and one spare. The driver
shared the first machine, and the store was the machines' own disks. The network ran through tunnels
that use the machines' cores, and the same undisturbed job varied by up to 15%.

    python benchmarks/slow_machine.py --cluster HEAD --size 32x16x724x1444 --passes N
    python benchmarks/slow_machine.py --cluster HEAD --size 16x4x724x1444 --passes N --job transposing

One machine was slowed about 90 s into the job: by six busy processes in three sessions, which
made it 4 to 5 times as slow, or by capping its link at 250 Mbit/s among links of 1,000. Each row is one
cluster. Ratios are to the mean of its two undisturbed runs. Every run of a row gave the same hash.

| Job | Slow part | Undisturbed, s | Disturbed, s | Ratio |
|---|---|---|---|---|
| Main | Processor | 180, 177 | 248 | 1.39 |
| Main | Processor | 184, 170 | 249 | 1.41 |
| Main | Processor | 179, 156 | 236 | 1.41 |
| Transposing | Link | 169, 154 | 205 | 1.27 |
| Transposing | Link | 167, 154 | 204 | 1.27 |
| Transposing | Link | 169, 178 | 217 | 1.25 |
| Main | Link | 191, 170 | 288 | 1.60 |

Each disturbed run moved once, off the right machine. Those with a slow link came before the last change
below, which concerns only shared cores. The first undisturbed runs came before all the changes.

The fourteen undisturbed runs made no move. In two, a link was named as 1.9 times as slow. We do not
know whether it was. Not measured: a machine that is slow from the start, a slow clock as opposed to
a shared core, Slurm, MPI, and more than four machines.

## What went wrong

- **One short probe was trusted.** In the first disturbed runs it named links that we had not slowed, on three
  of seven clusters, and one such machine was left. Now a finding is checked by a probe three times as long, and
  a move needs two findings in a row. No such move was seen again, though such links are still named at times.
- **Six busy processes on two cores gave a half, and not a quarter**, since Linux shares cores between
  sessions first. At about twice as slow, the first version took 1.43, 1.24 (it stayed) and 1.50 times its first undisturbed run.
- **Waiting until the whole price had been lost** doubles a price that is already high. It took
  289, 273 and 256 s. A long move now starts at half its price.
- **That discount then applied within a wait**, and on one cluster a replay of 86 s cut short a
  checkpoint that was under way: 366 s, against 249 and 257 on the other two. A wait is now cut short only at the full price.

## What is left

The slow machine must write its own part of the checkpoint, slowly, and we wait for a share of that
price first. This benchmark also keeps two ensembles alive, 1.07 GB a worker. A checkpoint that is cut
short by a replay is then finished on the new workers, for nothing. Sending shards straight to the spare
would remove most of this. The slowdown that is logged for shared cores swells during a checkpoint, to as
much as 17.

On the main job a slow link costs little, and a checkpoint must cross that link. So the move came late,
and did not pay: 288 s, where an earlier version that stayed took 219.
