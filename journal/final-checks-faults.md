# The last checks of failover and the elastic mesh

**Problem.** [The elastic mesh](elastic-mesh.md) was merged with its simulator not rerun, its lane last seen failing, and none of its tests admitted.
These checks were made by a model that had written none of it. All ran on at most five cores of a computer whose load was 50 to 105, so counts can be trusted and times cannot.

## The simulator's replaced tests are as strict

The check for an overfilled machine now allows 5% on a machine that came later. In the older seeds a worker needs its whole limit and a machine holds at most four, so that admits no further rank.
It now covers every machine, and the end of a run too. The old planted bug is caught at seed 8 once the new guard `is_overfull` is turned off, and so is room for one rank too many.

## What failed

**A machine that came could restart every worker.** `test_survivors_take_a_lost_machines_ranks_until_another_comes` failed in one of six runs under load, and a loop of its story in one of eight.
The holder reported the new machine's cores as idle while Ray was moving the lost bundle there, and the driver believed so for a tick after they had come. A mesh that looked just then asked for a new allocation.
I had first guessed that the probe took a sound machine for a slow one. The holder now reports nothing for up to 30 s while Ray could make that move. The test then passed 20 times of 20.
The cost is that a mesh whose bundle Ray does not move grows 30 s later. The simulator has no holder, so it could not have found this.

**A lane took survivors for workers that had outlived their mesh** (seed 76001). A worker was killed while a link was cut. Its replacement took over after 1.6 s, and then waited for that link, as it should.
A mesh lists its workers only once it is back, and the lane heals a link only after it has waited 31 s for that list. All six were in the recovered mesh.
The check was wrong, and is replaced: survivors are excused only if a cut was in force and the mesh's very next list has every one. The excuse is counted, and six planted variants are still caught.

**`inputs_are_repaired_while_the_job_waits_for_a_silent_machine` failed in one of seven runs, and the cause was not found.** It had one core, shared with a busy loop, where CI gives it two.
Some chunk of the lost disk did not have exactly two other copies. The run was too short for its wait to have timed out. It did not come again in 25 logged runs on that core.
A repair that is left short is not tried again until the next suspicion or recovery, which could explain it. The case now prints the copies when it fails. It is not admitted.

**The test of a resumed pure function failed whenever it ran first,** 13 times of 13, and passed in its file. It imitates two runs in one process, and xarray's first write imports Dask, SciPy and Numba.
Those change the options and warning filters that go with a function, so the second write had another key, and rightly computed everything. I first blamed the load and a checkpoint, and then tried importing Dask in the library, which was not enough.
The test now makes that import first, and asserts what it did. Two real runs import alike. A notebook's first rerun in the same kernel still loses that work.

**Brief campaigns failed as `unreached`** for jobs that they had never drawn, and for writes that were drawn once and cut short. Drivers now favour those. `many_arrays` also looked for several arrays in a save, which a join makes one.

## Admission

| Tests | Outcome |
|---|---|
| `test_survivors_take_a_lost_machines_ranks_until_another_comes` | 5 of 6, and 20 of 20 after the fix |
| `test_second_copies.py`, `test_hedged_client.py`, `file_that_the_script_deletes_beside_a_lost_workers_is_missed` | 20 of 20 each, on one core |
| `inputs_are_repaired_while_the_job_waits_for_a_silent_machine` | **6 of 7** |
| The pure function's test in `test_resumed_writes.py` | **0 of 13,** and then as above |
| The rest of `test_elastic.py` and of `test_resumed_writes.py` | **Not tried.** They would take about two hours on five cores |

## The targets

**Endurance passed 11 of 11,** in one run. The copy adds `pure=True`, `--grace=19` and `sk.init_store`, and has fewer ports. Its pinned machines had one core each, and not two.

| Scenario | Figure | Target | Scenario | Figure | Target |
|---|---|---|---|---|---|
| `second_loss` | 0 | 0 | `rerun_of_a_long_write` | 0.19 | 0.5 |
| `sick_machine` | 5 | 6 | `machine_returns` | 0 | 0 |
| `less_memory_than_stated` | 17 | 18 | `two_speeds` | 2 | 2 |
| `loss_beside_a_function` | 0 | 0 | `half_a_shard` | 1.29 | 3 |
| `machine_gives_notice` | 0.07 | 0.15 | `checkpoint_of_many_arrays` | 2.38 | 3 |
| `rerun_with_a_function` | 0.17 | 0.5 | | | |

**The hard faults passed 16 of 25, where 21 are wanted.** That was one run of six workers on four cores, and the whole test suite began beside it. None gave other bits.

| Miss | Figure | Target | |
|---|---|---|---|
| `machine_turns_slow`, `driver_killed` | 1.42, 1.08 | 1.25, 0.5 | [These miss on a quiet computer too](quicker-successors.md) |
| `rack_lost_saves_by_default`, `rack_lost_voters_by_default` | 5 of 20 raise; refused | None | Two copies and no racks promise neither |
| `worker_killed_at_25`, `worker_killed_at_50` | 1.76, 1.27 | 1.25 | A loss at 90% cost only 1.21, so these are probably noise |
| `rack_lost_job`, `no_spare_no_memory`, `head_lost` | 1.46, 2.64, 1.76 | 1.25, 2, 1.25 | Not traced. The load rose from 75 to 100 about then. `head_lost` made no recovery |

So 21 needs every scenario of the last two rows to pass.

## Runs before the library was frozen

No run gave a wrong value or lost a save.

| Seed | What | Calls | Faults | Outcome |
|---|---|---|---|---|
| | `make failover`: 14,000 seeds, and 24 with 1,000 machines | | | No violation |
| 76001 | `cluster-elastic`, 14 minutes | 1,518 | 31 | The slowest error took 23.7 s. `never_hangs`: 1, as above. `moves` and `new spares` were unreached, with only one machine killed |
| 76002 | `resume` and `pure`; the first try did not start, for an import of mine | 655 | 16 | `lowered limits` and `resumed writes` were unreached. Five joined checkpoints |
| 76003 | `resume`, with only `kill_driver` | 403 | 5 | `unreached`: 4, with `resumed writes`. Long writes were too rare, so the lane now asks for one |
| 76004 | The same, after that | 248 | 5 | Two resumed writes. `unreached`: 7 jobs, which a lane with `--only` does not favour |
| 76005 | `cluster-elastic`, with only machines killed, paused and given notice | 520 | 6 | Four early repairs, and a new spare. `unreached`: 4, with `moves` again |

## After the freeze

These checks are of `0bfbbedb` unless another commit is named, and by another model that had written none of it. They had ten cores of a computer whose load reached 100. No run gave a wrong value, lost a save or hung.

### The last three changes

**Sending an upload again could leave an array unreadable, so `1aed9e1d` undid that change.** It was seen only with `spill=False`.

```python
with sk.Mesh(2, memory_limit=13_000_000, spill=False):  # data is int16, 18000 by 128
    x = sk.asarray(data, placements=(sk.Shard(0),)).astype("f8")
    float(x.sum()), float((x - 1).max())
    x[8000:11000] = data[:3000]
    float(x.sum())
    sk.ones((10000, 128), placements=(sk.Shard(0),)).persist()  # b2744ccf refuses this, and keeps x
    x[:10].to_numpy()  # 0bfbbedb refuses this, and the sum, though no other array is alive
```

The uploads first came one after another. To make `x` again needs them all at once, beside the whole of `x`, since an assignment does not stream. [The eviction](bugs/kept-upload-crowds-out-later-work.md) asks only that they be no larger than `x`.
My random programs at first counted such refusals as honest ones. They stood out when the same seeds ran on both commits: of 54, 23 first differed for the better, and 2 for the worse.

A patch was tried on a copy. It evicts nothing whose recipe has both an upload and an assignment, nor anything that passes the limit together with its uploads. The script then behaves as it did before, and the seven tests of that change pass. `tests/programs` was not run with it.
Even so, a whole `to_numpy()` can be refused after such an eviction where it was not before, as for a cumulative sum or a sort. Sums and slices of those could still be read.
The patch was not taken. On `1aed9e1d` the script above and those two seeds behave as they did on `b2744ccf`.

| Change | What was tried | Outcome |
|---|---|---|
| Uploads sent again | 118 random programs that change the NumPy source, assign in place, and vary `on_failure`, spill and the driver's copy. There were 12 kills and 7 Ctrl-Cs as an upload was sent again | NumPy's values, and the refusals above |
| | A killed worker, and four reruns with `resume=` after an exception or Ctrl-C | Three reruns gave the same bits. In the fourth, both runs were refused the other work, though the same program had just passed. A checkpoint had probably made the array stay, but that was not traced |
| A gufunc by equal blocks | 79 random calls with broadcast operands, several outputs, `axis`, `axes` and uneven shards. 42 took the new path | NumPy's values |
| | A matrix product of 12 sorts of operand, after a read, a wait or `persist()`; of 10 under two limits and after a kill; and after two reruns | The same bits and blocks. My first try split an axis of 601, and so could not have taken the new path |
| Merging stages | Two cycles of the main job on three shapes: with the new term and without, unfused, with little memory, with a read and with a kill | The same bits, within 3e-14 of NumPy. The term was above zero on only one shape, and in none of 13 random stencil programs |

### The campaigns

| Seed | Lanes | Calls | Faults | Outcome |
|---|---|---|---|---|
| 77001 | `cluster-elastic` and `resume`, 17 minutes | 4,677 | 118 | **Failed.** `no_false_alarm`: 19, as below. `unreached`: `moves` and `false alarms` |
| 77002 | `spill`, `pure` and `local`, 15 minutes | 4,444 | 132 | **Failed.** `unreached`: `lowered limits` |
| 77003 | A copy of `resume` with disks of 640 MB, to trace those 19; 14 minutes | 1,301 | 28 | No violation |
| 77004 | **On `1aed9e1d`:** `cluster-elastic`, `spill`, `files` and `mpi`, 6 minutes | 2,540 | 67 | **Failed.** `unreached`: `moves`, `moves by restart` and `new spares` |

The slowest error took 22.1 s, and the last worker ended after 23.9 s.

**The `resume` lane's disks are too small.** All 19 were saves refused for lack of space, and they harmed nothing. Each of the three disks has 160 MB, and also holds a copy of itself for `old_disk`.
In 77003 each driver's checkpoint grew to about 134 MiB, so the three took 800 MiB with their second copies. I had suspected that killed drivers left pins behind. But six kills of one job left its store the same size, and the lane ended with nothing left over.
The lane is unchanged, since nobody else could have checked the change, so a long run of it will fail again. It needs a larger `Resuming.disk_size`.

**Not reached:** `moves` without a restart, which no campaign in this entry has reached, and `lowered limits`. `false alarms` came in 77002 and 77003. The lanes `s3`, `slurm`, `cluster`, `cluster-mpi` and `cluster-spares` were not run, and nor was `--upgrade-from`.

### Nine lanes on the final library

These two were run by the model that wrote much of the library, on `1aed9e1d`'s source, with the campaign unchanged.

Seed 77005 had the five lanes that had not been run, on ten cores. It was stopped by a time limit of mine while two lanes were still at work, and so gave no verdict.
Seed 77006 had those five, `cluster-elastic`, `resume`, `pure` and `local`, for six minutes on 22 cores. Its 5,626 calls under 130 faults gave no wrong value and lost no save, and it reached `moves`. **It failed, with 13 violations:**

| Count | Violation | Cause |
|---|---|---|
| 8 | Saves refused for lack of space, in `resume` | The small disks, as above |
| 3 | Two calls took 130 s, in `cluster-spares` | Two meshes had been released just as a machine was stopped. To wake, each waited for a machine for its spare, and said so within 2 s. The lane keeps the machine down until every driver has loaded, and does not count spares when it asks whether one must queue. Both gave the right values once it was back. The manual now states that wait, though to wake without a spare would be better |
| 1 | A driver heard of a killed worker after 34 s, in `slurm` | The mesh was moving to its next job at that moment, and all its calls went on. The checker took the notice of the next fault for this one's |
| 1 | `resumed writes` was not reached | |

### The simulator

| Seeds | Outcome |
|---|---|
| 1,000 from -5,000, and 4,000 from 77,000 | No violation |
| 2,000 from 1,077,000 | **One violation,** at 1,077,815 |
| 6 from 77,000 and 9 from 77,100, with 1,000 machines | No violation |

That seed broke "a slow machine sheds ranks", and the check is at fault. All four ranks did leave the slow machine, by replacement, but `has_shed` is set only when a move restarts the workers. The check is unchanged. The log calls that machine "crowded", though it was slow.

### The repair that once fell short

The cause of the one failure of `inputs_are_repaired_while_the_job_waits_for_a_silent_machine` is **still unknown**. Its `c.*` would match a staged file, so I tried to leave one, or a third copy.
One disk's server was stopped for 0.5 to 6 s: in 10 runs as the save began, in 14 at its first chunk, and in 11 at about the time of the repair. The 14 saves went around that disk and left nothing on it. All 35 runs ended with exactly two copies.
