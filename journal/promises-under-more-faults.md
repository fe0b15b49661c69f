# The promises, under more kinds of fault

**Problem.** [The last check](promises-after-the-map.md) left most of what was new unchecked: spill, appends, NetCDF, cancelling,
time limits and other users. Since then mending has been deleted, `to_zarr(mode="w")` has learnt to keep the old store, and the scheduler
has gained panels and blocks of time. This check was made by two models that wrote none of the library.

## What is promised, and what checks it

[The page on reliability](../tests/chaos/README.md#each-promise) lists each promise that the campaign's record checks. These are the rest.
Most have tests of their own, for which this entry does not vouch.

| Not checked by a campaign | Made in |
|---|---|
| The same bits with or without fusion, or on mixed processors | README |
| A selection decodes only its own chunks | data.md |
| A save is possible with one disk of three lost. Any refusal of a save is accepted while a disk is harmed | saving.md |
| Sharing works, and a shared folder is a sound store. Only attacks on unshared saves are tried | saving.md |
| Writes to an object store, or over their own source; a source or a target that hangs | data.md |
| A jump of the clock, or the loss of Slurm's controller, does no harm | failures.md |
| Ranks that order their collectives differently fail at once | local-map.md |
| Periodic checkpoints, a lease that runs out, a requeued batch job, and spares | recovery.md, slurm.md |
| The memory bounds of operations other than a redistribution | memory.md |

## What was added

| Fault | In the campaign |
|---|---|
| A store's disk is damaged, slow, full or hung | `corrupt_*`, `swap_chunks`, `slow_disk`, `fill_disk`, `stick_disk` |
| So is the spill disk | `damage_spill`, `slow_spill`, `fill_spill`, `hang_spill` |
| A file's disk fills during the write | A sixth of the writes go to a file system with between 1 KiB and 16 MiB free |
| A source is damaged, or changes during the write | A third of the writes each |
| A link comes back; a packet is altered | `cut_link_for_a_while`, `damage_link` |
| Signals | `interrupt`, `signal_driver`, `signal_workers` |
| A job runs out of time | `time_out`, and a driver whose jobs last a minute |
| A hostile second user under Slurm | `intrude` |

Faults that are part of a write are not counted among a campaign's faults.

## Planted bugs

Each went into a copy of the library, and met one or two lanes for one to three minutes. The planted line left a mark when it ran,
which tells a bug that the checker missed from one that no job reached. The reports are named by the functions of `tests/chaos/checker.py`.

| Mechanism | The bug | Reports |
|---|---|---|
| Indexing map | A tile's bounds cover only the first run of a shift | 1 `right`, 2 `no_false_alarm` |
| Chains of halos | A widened value is taken from another of its shape | 1 `right`, in the main job |
| Writing in place | A ring is copied back one tile early | 5 `right` † |
| Sweeps | A pass lags by one row too few | 7 `right` † |
| Compiled loops | Integers are subtracted by exclusive or | 3 `right` |
| Small stages on whole shards | A halo is reversed | 13 `right` |
| Copying in blocks | A transposed block is reversed | 3 `right` † |
| Panels | Each is joined in the first one's place | 5 `right` † |
| Writing in panels | Each is written in the first one's place | 1 `written` † |
| Stamps of a source | They are not compared | 34 `written` |
| `to_zarr(mode="w")` | The old store is deleted first | 32 `written` |
| Appending | A failed append commits its metadata | 36 `written` |
| NetCDF drafts | The old file is written in place | 18 `written` |
| Consolidated metadata | It is not refreshed | 6 `written` |
| Spill's checksums | They are not compared | 24 `right` |
| A full spill disk | The result is lost, with no error | 26 `right` ‡ |
| A hung spill disk | A blocked worker counts as running | 1 `never_hangs` |
| Spill's pager | It drops no pages | 2 `bounded` |
| A link that comes back | It is not waited for | 2 `keeps_its_workers` |
| Tags on links | A wrong one is ignored | 9 `right` |
| Cancelling | A kernel cannot be left | 3 `cancels`, 3 `no_false_alarm` |
| Rolling back after a cancel | Unfinished values count as stored | 9 `no_false_alarm` ‡ |
| A signal's handler | It is let in on a half-finished call | 7 `no_false_alarm`, 6 `recovers`, 1 `failed_is_silent` |
| A batch system's warning | Workers do not ignore SIGUSR1 | 2 `no_false_alarm` |
| Time limits | The mesh never moves on | 1 `no_false_alarm` |
| The store's guard | Everybody owns every path | 2 `private` |
| Checkpoints | The driver's copy is reversed | 27 `right` |

† **The campaign did not reach these five.** Its shards were too small for a ring or a sweep, no row's length was a power of two, and no file
was wide enough for panels. `analyses.py` and the wide writes were added for them. Panels are still taken only under the least
memory limit, and on some mesh shapes. So a clean campaign from before this entry says nothing about those paths.

‡ Missed at first. The first bug for the full disk kept the data in memory, so no value was wrong, and it was rewritten. The one for rolling back
went unseen in 10 faults, and was caught in 47.

The intruder, too, proved nothing at first: his own copy of the library refused him before any server could. He now also poses as his victim.

## Found in the library

| What | How it showed | Mended by |
|---|---|---|
| A sort on spill passed `memory_limit` and its 64 MiB by 0.5 MiB | `bounded`, on a busy machine | `1042a11` and `d28ddda` |
| After moving to a new Slurm job, a mesh often **gave that up at once**, and queued again | By reading a record that had passed: 4 of 14 moves had nearly all their time left. The checker now demands otherwise, and reported 5 more | `4750a55` |
| After `to_zarr` had raised for a full disk, workers **went on writing chunks** | Twice, as files in a folder that the harness had just emptied. zarr raises at the first failure, and leaves its other writes running. That one could land on a later write is inferred, and was not shown | `fefb186` |
| Ctrl-C during xarray's `to_netcdf` **hung the driver for ever** | Once. It left xarray's lock held, and closing the file waited for that. With NumPy's arrays xarray hangs too. A script hung at its eleventh try, and after the mend lasted 1,500 | `306233d` |
| `x[::-1] + x` was refused, as needing nine shards, after six other steps that were never stored | 6 of `no_false_alarm`, all of one array | Changes to the scheduler that were already on their way. It was reproduced before them, and not after |

## Found in the harness

- An excuse covered a `recover()` that refused after a write from a changed source. The harness itself was keeping the write's arrays
  alive, in a cycle. It now collects them, and the excuse covers only the write.
- A job's limit was cut short, and the mesh saw that and moved on in time. It was reported for never hearing of a failure. That fault now counts as a miss.
- A released mesh with `machines=3` queued for 138 s, while one machine of four was dead and another was full. It said why, and only a recovery
  is promised to make do with fewer. A lane now goes on in just that state, counts an excuse, and demands the load once the machine is back.

## The campaigns

Each had a new seed, and none was run again. Those before the last change had 8 cores of a busy computer.

| Commit | Lanes | Seed | Struck | Violations |
|---|---|---|---|---|
| `9fc4335` | Not recorded | | 85 | 0 |
| `7369db9` | `local local files files spill s3 mpi slurm` | 879870 | 237 | 7: the refusal six times, and the job that moved on |
| `477752a` | `files files`, with kills and signals alone | 170854 | 45 | 0 |
| `4a93f4a` | `local local files spill cluster-mpi cluster slurm` | 49209 | 316 | 7: five jobs given up early, and the queue twice |
| `fb83ca7` | `local files files spill cluster s3 slurm` | 706154 | 267 | 4: the late chunks, which ended two drivers |
| `7684ccc` | Five `local`, `files files spill mpi s3`, with two drivers | 148654 | 199 | 6: four for the hang, and two for a spill lane that lacked its driver, which is now refused |

## The last campaigns

| Commit | Lanes | Drivers | Seed | Struck | Reports |
|---|---|---|---|---|---|
| `7d26df4` | `cluster local files slurm spill files cluster-mpi mpi s3 local spill` | 3 | 506563 | 669 | 9 |
| `7d26df4`, at the same time | Five `local`, `files mpi` | 2 | 478496 | 635 | 4 |
| `1a6d9cd`, six changes later | Twelve `local`, `files files mpi mpi` | 2 | 511289 | 294 | 4 |
| `7d26df4` | 16 machines under Ray, and one for the drivers | 3 | 93442 | 38 | 0 |
| `7d26df4`, at the same time | 16 others under Slurm, and one for the drivers | 3 | 93442 | 34 | 0 |

**The aim was 1,500 faults with no violation after the last change, and it was missed.** There were 1,598 on two commits, with five incidents, and the
library changed again after both. Eighteen lanes on 14 cores struck about 40 faults a minute. The third campaign began before the others had ended,
which was a mistake: the load reached 400 just as the second and third incidents happened.

| Incident | What is known |
|---|---|
| **A hang** in the third campaign | Ctrl-C landed in `threading.Event.set` within `Mesh.close`, and left its lock held. The next `close()` waited for that. Signals are now held back there, but the campaign has not run again |
| **An error after 36.9 s** | The driver had begun a wide write under a limit of 4 MiB, and its mesh was still idle when it noticed. Alone, that write takes 2.2 s of the driver's own processor time. We infer that it was planning, and that planning does not look for a failure. A long plan would then be late on a quiet machine too |
| **Eight names not whole** in a spill lane's `skerry store verify`, which took 73 s with its repair | The lane kept only the names that were whole, so the cause is unknown. Six were loaded correctly meanwhile. The other two were next tried after the lane had lost two disks on purpose, and were refused. So a loss is not ruled out |
| A driver ended by SIGKILL | The lane had no fault in force, and the kernel had killed nothing for memory. Other tests were running, on a computer whose process numbers wrap at 32,768, but that is a guess |
| Two results of program 801360119 | The harness kept a deleted view alive in one run, so a write was rightly refused in that one alone. Mended in `18bb899`, after which the two agree |

| Excuse | Count |
|---|---|
| An error that names a full or damaged spill disk | 50 |
| A recovery in the middle of a write whose source had changed | 25 |
| A transform's workspace | 1 |
| Any other; and any on real machines | 0 |

On one computer 53 more faults missed, and are not counted. **Both tries of `time_out` were among them**, so no job ran out of time in these campaigns,
though 36 moved on before their limits. The second user attacked once. Of 956 targets with little room, 730 were refused, and 28 links came back.

The real machines had two cores each, and three drivers of 16 workers with `machines=12`. Their 72 faults were 25 killed and 4 paused workers, 4 killed daemons,
6 partitions (two of them one way), 2 paused and 4 slowed machines, 6 power cuts (one of Ray's head, two back with an old disk and two with an empty one),
4 spells of 10% packet loss, 3 of altered packets, 3 of signals, 7 damaged disks and 4 full ones. Six more missed. They wrote no files, and had no second user.
