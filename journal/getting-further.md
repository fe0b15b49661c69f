# A job gets further, however often its machines are taken

## The problem

Checkpoints were planned for an hour between faults, whatever had been seen, and a replay kept nothing until it ended. So a job whose replay was longer than its workers' life gave up after five attempts.
The trial is the main job on six stand-in machines, with 531 MB and 120 cycles (30 to 37 s on eight cores). One machine is killed every quarter of that time, in recoveries too. The aim is to end within three times the job's length.

## The design

- **The interval comes from the faults seen**, from the second on. One fault says little, and after one the formula would have the main job spend 35 s on a checkpoint just before its own save.
  Time is counted in seconds of work, since noticing a fault and starting again put nothing at risk. Young's interval is capped at a third of the uptime, or a checkpoint would seldom end before the next fault.
- **A replay then takes the job's own batches, and checkpoints between them.** Those copies are offered to the main graph's nodes as sources, so the next replay starts from them with no new mechanism. An attempt that has left one does not count towards the five.
- **Small values are fetched in one question**, and go back inside their instructions.

## Figures

Old and new took turns on a quiet machine, with the store as it was before sharded files, and before small values went together. Each run was stopped at four times the job's length.

| | Three runs |
|---|---|
| Before (05579dad) | Gave up at cycles 45, 36 and 33 |
| With the first two changes (0306ca73) | Never gave up, but was stopped: at cycle 88, in the final save, and at cycle 99 |

So that was not enough. A life lasted 7 to 9 s, of which starting took 1.2, fetching some 550 small arrays one at a time about 2, and each checkpoint 1 to 2.6.

The third change by itself, on a busy machine, one run each: a save beside 2,300 small live arrays took 0.28 s against 3.7. The recovery after it took 1.8 s either way.

## With all three changes, sharded files, halos and bundles

On two cores, not eight, at 2eae5c0a, a mesh of 2 by 3 took 39 s with no fault. With a machine killed every 9.8 s, it ended in 250 s, after 24 kills, with the same bits.
A small test shared the cores for some 15 s of that. At 996abee1, with the cores to itself, it took 33 s, and 256 s with 29 kills, again with those bits.
**That is 6.3 and 7.7 times its length, so the aim is missed.**

A life of 9.8 s spent 2.7 on starting, about 2.4 on bringing the arrays back, and 1.1 to 1.9 on a checkpoint. So even with no work lost, these cores could not do better than about three times.

## Moves between allocations

A check under Slurm saw a chain of 95 s take 174 s, with four moves between jobs, after two faults. Reading the code for that showed that each move forgot the work since the last fault,
so checkpoints never grew rarer again. That work now counts. Whether this was the cause of the slow chain was not measured.

## With successors

One run each, on three cores of a busy machine, and all with the same bits.

| | Times undisturbed | Aim |
|---|---|---|
| 120 cycles, with a fault in every quarter | 2.25: 107 s against 47.6, with seven recoveries | 3 |
| `preemptible_machines`, with one in every half | 1.36 | 2.5 |
| `long_loop`, killed at 90% | **1.26**: 11.1 s against 8.8, where the study had 2. One run cannot tell that from its aim | 1.25 |
| `rack_lost_job`: three machines of six at once | **1.59**: 16.2 s against 10.2. Those 6 s were not broken down | 1.25 |

Four of the seven were by successors, in 3 to 6 s. The other three successors failed, and the restarts took 4 to 12 s.

Three more changes were made, and no figure of any by itself was kept. A stepwise replay leaves out the batches that have only sources. A loop of thousands of calls has a state of up to 16 MiB copied to the driver.
Moving the checkpoint nearest to an expected fault to end just before it (bf00a6b7) was taken out again. It could help only where faults come at even intervals.
