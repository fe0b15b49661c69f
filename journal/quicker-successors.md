# Cutting a successor's fixed costs

**Problem.** `benchmarks/cluster/hard_faults.py` passed 15 of 23, where 18 are wanted. [On 16 machines](losses-on-sixteen-machines.md) one spare cost 1.69 to 1.89 times for a late loss, against a target of 1.5.
[At 3 TB](three-terabytes-again.md), 20 s of a loss were unexplained.

All but [the last section](#taken-in-later) was measured on [work that was kept aside](work-kept-aside.md), before main took these changes.

## Where the time went

| Seconds | Stand-ins: a worker killed at 90%, before | After | 16 machines, just after 9162a7d0: a loss in the save |
|---|---|---|---|
| Suspicion | 0 | 0 | About 3 |
| Start | 0.65 | 0.1 | 0.2 |
| Load | 0.3 | 0.3 | 20, at 350 to 390 MB/s, with the two cores 85% busy |
| Repeating | 1.7 | 1.1 to 1.4 | 32, with them 95% busy |
| Its part of the save | | | 14, bound as the load is |
| From there to the commit | | | 4.4 |

The stand-ins had eight cores of a busy computer. The real job took 168 s, or 1.44 times, and with a loss halfway 1.32.

## Each change by itself

| Change | Gain | Cost |
|---|---|---|
| A *reserve* waits, with its imports made, on each spare and beside stand-ins | 0.55 s | An idle process. Of several stand-ins that are lost together, only one has it. Nor has a worker that dies on a sound real machine |
| A successor borrows the cores of the workers that wait on its computer | A cycle from about 80 ms to 52, with six threads. Two recoveries took 1.5 and 2.0 s, in turn with 2.2 and 2.4 | Its stages are lowered twice. A trial borrows nothing while it is timed |
| A spare touches memory while idle, and frees it as its successor grows | In a model, 2.5 GiB took 0.7 and 0.1 s, against 3.2 and 0.1. A real successor had touched its shard within 6 s, and read for 17 to 26 s where earlier ones had for 27 to 37. Those were other machines, on another day | A spare's idle cores, once |
| A successor that waits is promoted at the deadline, and not at the next tick | Up to 1 s; 0.7 in `machine_paused` | The driver looked 50 times a second meanwhile. It now sleeps until the deadline |
| A save keeps calling the disk of a machine that has been given up | A silent disk with no vote was waited for 8 s at the very end, on a cluster over loopback. That wait now runs beside the successor's work. A small job, whose successor is done by the deadline, gains nothing | A thread for each large save |
| A successor keeps the copies that its peers have whole | By arithmetic, up to 9 of the 14 s for a loss at a save's end, and nothing at its start. Not timed | It encodes each file even so, and the peer reads its copy against that checksum |
| Repair reads from the disks by turns | See below. Not timed | None |
| `skerry store repair` imports Zarr while it reaches the disks | `repair_after_lost_disk`, five times each in turn on a noisy host: 0.53, 0.81, 0.82, 0.96 and 1.18, against 0.92, 1.12, 1.17, 1.24 and 1.56. Timed directly, it is 0.14 s of 2.3 | An import that a sound store does not need |

**The 20 s.** On 16 machines, repair drained one disk after another, each at about 250 MB/s and with 110 to 140% of that machine's two cores, since a disk's files are neighbours in the array.
A cycle waits for its slowest machine, so a job would be slowed for all of the repair. That fits the run at 3 TB, but has not been shown there.

## Not built, and wrong guesses

- **More cores at first gained nothing.** Where Slurm's commands are installed, a local mesh takes no spare cores, so none was lent. Its own waiting workers' cores are now lent there too.
- **Sharing one rank among spares, or among survivors' cores on other machines.** A rank cannot be split, and at the real size no survivor has the memory.
- **Overlapping the load and the replay.** Both keep the spare's two cores busy.
- **Holding repair back until the job ends.** Saves would have one copy for longer.
- **Handing the touched pages to the worker,** by a fork and `mremap`. What it did not use would count against its memory. Freeing them in step needs nothing of the worker.
- **Survivors copying their files from the lost disk while they wait.** That is up to 3 s of the 4.4, but a worker seldom knows by then that the disk is gone.

## The hard faults

At 83e14ff8, on eight cores of a quiet machine, 17 of 23 passed. With the last change above it is usually 18, which is not yet reliable: `many_names` and `transpose_on_256_workers` are within a tenth of their targets too.
The calm job takes 6 to 7 s and varies by a tenth.

| Scenario | Target | Before | At 83e14ff8 | Why it misses |
|---|---|---|---|---|
| `worker_killed_at_25` | 1.25 | 1.38 | 1.13, 1.12 | |
| `worker_killed_at_50` | 1.25 | Passed | 1.18, 1.20 | |
| `machine_paused` | 1.25 | 1.48 | 1.20, 1.11 | |
| `long_loop` | 1.25 | 1.33 | 1.03, 0.91 | |
| `worker_killed_in_save` | 1.25 | 1.47 | **1.31**, 1.20 | The target supposes a copy of each cycle's state. A successor repeats every cycle |
| `worker_killed_at_90` | 1.25 | 1.65 | **1.40, 1.27** | The same |
| `rack_lost_job` | 1.25 | 1.57 | **1.44, 1.30** | Three successors share the cores, and two have no reserve |
| `machine_turns_slow` | 1.25 | 1.45, 1.92 | **1.89** | A trial begins after 5 s of lag, and the target allows 1.6 in all. [Two seconds replaced sound machines](successors.md#what-went-wrong) |
| `driver_killed` | 0.5 | 0.98 | **1.05** | The job is killed before a checkpoint would spare four times its cost. And [the rerun's handler is a read](resuming.md#a-handler-is-a-read) |
| `repair_after_lost_disk` | 1 | Passed | **1.12**, and then as above | It also reads every copy |

The figures from before were not taken in turn with these.

### Three whole runs at 7f39840a

**20, 19 and 20 of 23 passed,** and none gave other bits. The unchanged script ran three times side by side on a quiet machine of 32 cores, started 15 s apart,
each on eight cores and in a network namespace of its own. They shared the disk and the memory's bandwidth. The calm job took 7.6, 7.5 and 7.2 s,
which is longer than above and makes a fixed cost a smaller ratio. Eighteen scenarios passed in all three runs, `worker_killed_at_90` narrowly.

| Scenario | Target | First | Second | Third |
|---|---|---|---|---|
| `worker_killed_at_25` | 1.25 | 1.13 | 1.07 | 1.15 |
| `worker_killed_at_50` | 1.25 | 1.13 | 1.12 | 1.13 |
| `worker_killed_at_90` | 1.25 | 1.21 | 1.19 | 1.24 |
| `worker_killed_in_save` | 1.25 | 1.16 | 1.18 | 1.17 |
| `machine_paused` | 1.25 | 1.07 | 1.07 | 1.06 |
| `machine_turns_slow` | 1.25 | **1.57** | **1.51** | **1.57** |
| `preemptible_machines` | 2.5 | 1.06 | 1.09 | 1.20 |
| `rack_lost_job` | 1.25 | 1.23 | **1.32** | **1.33** |
| `driver_killed` | 0.5 | **0.88** | **0.84** | **0.91** |
| `small_job_beside_big` | 3 | 1.97 | 1.95 | 1.65 |
| `no_spare_no_memory` | 2 | 1.91 | 1.77 | 1.91 |
| `head_lost` | 1.25 | 1.01 | 0.90 | 1.01 |
| `rack_lost_saves` | 0 | 0.00 | 0.00 | 0.00 |
| `one_disk_hangs` | 3 | 0.94 | 0.99 | 1.06 |
| `rack_lost_voters` | 3 | 0.87 | 1.04 | 0.78 |
| `many_disks` | 1.5 | 0.88 | 1.08 | 1.00 |
| `repair_in_rolling_reboot` | 2 | 1.27 | 1.65 | 1.61 |
| `repair_after_lost_disk` | 1 | 0.83 | 0.82 | 0.80 |
| `many_names` | 1.25 | 1.03 | **1.26** | 1.18 |
| `long_loop` | 1.25 | **1.27** | 1.19 | 1.06 |
| `save_after_many_scalars` | 3 | 2.20 | 2.44 | 1.54 |
| `transpose_on_256_workers` | 4 | 2.29 | 2.23 | 2.43 |
| `plan_on_4096_workers` | 8 | 4.89 | 5.15 | 4.49 |

## The checks

| Check, seed | Faults | Reserves | Kept copies | Reported |
|---|---|---|---|---|
| The campaign, 434753 | 24 | 3 | | Workers outlived their mesh by its rule. None was left: the lane had slept for 32 s, in one harm and before the next, until it looked. That is not mended |
| The campaign on spares, 24527 | 21 | 1 | | One kind of write was not reached in its 90 s |
| The campaign, 554182 | 38 | 19 | 32 | Nothing |
| The outside check, 977570: `models`, `heads` | 140 | 16 | | Not reached in `models`: a slow machine |
| 662395: `models` | 173 | 19 | 0 | Not reached: kept copies. The fault came after the files were written, so it now begins at the save's lease |
| 719198: `models` | 157 | 21 | 4 | Not reached: waking beside a successor |

The author of these changes ran them all.

## Taken in later

The control plane had been reworked by then, and had gained [a simulator](failover-simulator.md). These differ from the work that was kept aside:

- A reserve is passed over if a new agent would have another environment. It reads the source's digest again when it is given its ranks, since its workers have more imports to make.
- The listener sleeps until the first deadline, in place of looking 50 times a second, and gives up every overdue machine at once.
- The log of a successor's progress was left out.

`worker_killed_at_50` was timed before and after, in turn, with an ensemble of 66 MB and its six workers on three cores. **The machine was crowded,** with a load of about 30 on its other cores. All gave the same bits.

| Seconds, in three runs | Before | After |
|---|---|---|
| Until the new workers were running | 0.7, 0.5, 0.5 | 0.1, 0.1, 0.1 |
| Until the mesh was back | 1.4, 1.1, 1.1 | 0.6, 0.9, 0.7 |
| The job, with the loss | 5.6, 5.0, 4.3 | 4.6, 5.7, 4.8 |
| The calm job, as a median of three | 4.1, 4.2, 3.5 | 3.8, 4.1, 4.0 |
| Their ratio | 1.38, 1.20, 1.23 | 1.20, 1.36, 1.22 |

The reserve gains about half a second, as it did before. **The whole job shows no gain,** as its times vary by more than that. Borrowed cores show none either: the time from the start until the mesh was back stayed near 0.6 s.
The other changes play no part in that scenario, and were not timed again.
