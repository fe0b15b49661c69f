# The outside check of elastic meshes, reused work and late listing

A model that wrote none of the library did this, for issue 81. All runs shared five cores of a machine whose load was 50 to 120, two to five worlds at a time. A world is meant to have four cores, and ten minutes. So these runs are short and starved. "Queued" is the seconds that a world's processes waited for each second that they ran.

## What the checker did not know

It knew replacements, reserves, `resume=`, racks, heads and loans. It knew none of these, which are now P239 to P249.

| Promise | World | The count that shows its path | The bug that was planted in a copy of the library | Alarms |
|---|---|---|---|---|
| Ranks that move | `elastic` | spread out, moves | None. Only a forged record | |
| Notices | `elastic` | notices | The node ignores SIGTERM, and no mesh recovers | P240, 8 |
| `min_cores=`, `scale` | `elastic` | started small, shrank, grew | `scale` does nothing | P241, 2 |
| Several losses at once | `elastic`, `library` | lose_nodes, kill_hosts | No mesh recovers | P242, 1 |
| `pure=True` | `library`, `scripts` | repeated, and reused, a pure function | A function's key is only its name | P243, 102 |
| Writes that resume | `scripts` | resumed write | Receipts ignore what is written | P244, 7 |
| Saved datasets | `library` | loaded a Dataset, and a DataArray | A load drops the attributes | P245, 12 |
| Kept plans | `scripts` | kept plan | The key ignores what the steps do | P246, 12 |
| Reads with no listing | `library` | unlisted folder, and bucket | Chunks' dates are not compared | P247, 16 |
| A Dask client | `dask` | lose_dask_worker, successors | No mesh recovers | P248, 4 |
| The lowered limit | `library` | lowered limits | One kill lowers it | P249, 2 |

`plant.py` also forges 18 records, at least one for each. The new drivers have worlds of their own, so the old worlds' workloads are unchanged.

Some paths leave no count in the library, and are seen from outside. A folder was not listed if its access time has not moved. A plan was kept if its file was opened and not written again. A write was resumed if it read under nine tenths of its source.

**Still not checked:** shedding workers from a slow machine, spares on Dask, `adapt()`, scaling on Slurm, a write that resumes in a bucket or through xarray, `gs://`, and all that the checker's README leaves out.

### Wrong guesses

- The first `elastic` kept its shared store in the folder that has the nodes' disks, and so passed for stand-in disks. It was stopped.
- The writer first used `sk.apply_gufunc`, and never resumed. Between `sk.open_zarr` and `sk.to_zarr` that spills twice the array: 512 MiB for 256, on two workers of 60 or 110 MiB. `map_blocks` spills nothing, nor does xarray's `apply_ufunc` with its `to_zarr`. The answers were right. The writer now uses `map_blocks`.
- With no `memory_limit`, two runs of one program on a local mesh had different keys for their plan. The likely cause is the default limit, which follows the free memory. The planner now has a limit.

## The second person's read, on 12385896

Four reads had failed with "a disk that may have one is failing", where each disk had said "bob is not allowed to do that".

**A withdrawal of sharing gives exactly that error.** A script that shares, loads, withdraws and reads shows it. A disk refuses a ticket that it gave out only if it has a later list of readers without that person, and [an earlier run](promise-checks.md) had traced the same error to a withdrawal. The record of seed 70901 was not to hand, so those four were not traced themselves. The error now says that the owner has stopped sharing the name. `test_a_reader_is_told_that_a_name_is_no_longer_shared` failed without that. The same array is read once the name is shared again.

The six saves that a removal overtook are proper (P109). `tests/history` has allowed them since ead335d5, and only if a removal of that name overlapped the save.

The other checker was run again, unchanged. Neither run had a read after a withdrawal.

| Seed | World | Calls | Faults | Alarms |
|---|---|--:|--:|---|
| 70901 | `racks`, three drivers, 4 minutes | 788 | 68 | 12, all for what it does not know. Eight saves were refused over a version that their mesh had not seen, three of the names that those were kept under were loaded, and one `DataArray` was saved |
| 70902 | `churn`, 2 minutes | 1,062 | 51 | 55, each that same refusal |

## The refusal for an absent file

`standins` had failed in `function_that_catches_everything`, as a replay could not show that a file had been absent. Seed 810116 played only that episode, 20 times, with 14 workers killed or terminated. Nothing was refused.

## Before the freeze

The library was 6c58448e, or from 810117 on a later merge. Runs 810301 to 810304 had the planted bugs, and are in the first table.

| Seed | World | Minutes | Calls | Faults | Queued | Alarms |
|---|---|--:|--:|--:|--:|---|
| 810101 | `standins` | 3 | 414 | 38 | 7.8 | None |
| 810102 | `models` | 3 | 367 | 78 | 6.2 | **unreached, 2** |
| 810103 | `reruns` | 3 | 247 | 25 | 2.8 | None |
| 810104 | `bucket` | 3 | 285 | 29 | 6.2 | None |
| 810105 | `cluster` | 3 | 379 | 40 | 3.4 | None |
| 810106 | `heads` | 3 | 255 | 29 | 4.2 | None |
| 810107 | `racks` | 3 | 333 | 19 | 4.3 | None |
| 810108 | `servers` | 2 | 351 | 25 | 4.1 | None |
| 810109 | `folder` | 2 | 454 | 28 | 4.8 | None |
| 810110 | `slurm` | 2 | 320 | 11 | 3.5 | None |
| 810111 | `queue` | 2 | 239 | 3 | 1.8 | None |
| 810112 | `pair` | 2 | 386 | 31 | 5.0 | None |
| 810113 | `models` | 1 | 57 | 19 | 1.0 | None |
| 810114 | `crowd` | 2 | 91 | 21 | 22.7 | **P14, 1** |
| 810115 | `hall` | 2 | 288 | 20 | 5.3 | None |
| 810116 | `standins` | 2 | 40 | 29 | 9.0 | None |
| 810117 | `rivals` | 2 | 491 | 37 | 2.0 | None |
| 810201 | `library` | 2 | 195 | 30 | 8.8 | None |
| 810202 | `scripts` | 2 | 313 | 37 | 6.1 | **unreached, 1** |
| 810203 | `elastic` | 2 | | | | Stopped |
| 810204 | `dask` | 2 | 136 | 13 | 3.8 | None |
| 810205 | `elastic` | 2 | 429 | 7 | 2.9 | None |
| 810206 | `scripts` | 2 | 20 | 19 | 3.0 | None |
| 810207 | `scripts` | 1.2 | 20 | 15 | 0.4 | None |
| 810401 | `elastic` | 7 | 1,545 | 13 | 1.7 | None |
| 810402 | `servers` | 3 | 614 | 55 | 2.9 | None |
| 810403 | `library` | 5 | 622 | 78 | 2.1 | **P249, 1** |
| 810404 | `dask` | 5 | 770 | 39 | 1.3 | **P6, 6** |
| 810405 | `scripts` | 4 | 503 | 48 | 1.4 | None |
| 810406 | `cluster` | 4 | 669 | 50 | 2.7 | None |

- **810102** did not reach "kept copies" or "outlived a short pause". It struck only three saves and paused twice. 810113 played only struck saves, and kept 10 copies. `heads` outlived a short pause.
- **810114 refused a save,** because several disks gave no answer for 10 s. Five worlds were then on the five cores, and at times 80 of this one's processes were waiting for a core. Eight of its ten machines were suspected. No value was wrong, and every name loaded. The cause was not traced further.
- **810202** and **810206** had the writer that spilled. 810206 and 810207 had only that driver, and so demanded no path. **810203** was the `elastic` that was stopped.
- **810402** began from a store that 12385896's code had written.
- **810403 found a fault in the library.** Ctrl-C during a recovery made the next attempt count the same kill again. In a short script, one kill and two interruptions lowered the limit from 46 GiB to 75 MiB. No value was wrong.
- **810404's alarms were the new checker's own.** Workers that were stopped for 36 s, with their agent and their worker of Dask's, ended within a second of waking. The other worlds' pauses are exempt from that rule. This one's 30 s now count from the waking, and the same record then passes.

## After the freeze

Another model, which wrote neither the library nor the checker, ran `make history` unchanged, on new seeds. Three worlds ran at a time with four cores each, but `crowd` had eight, beside one other. The machine's load was about 90 whenever it was looked at after the first minutes.

In 25 runs, 17,652 calls under 1,238 faults gave no wrong value and lost no save. **Two runs failed,** and neither was repeated.

**The library changed once more meanwhile.** All nineteen worlds ran on 0bfbbedb, with 4.5 minutes of faults each.

| Seed | World | Calls | Faults | Saves | Loads | Queued | Alarms |
|---|---|--:|--:|--:|--:|--:|---|
| 820100 | `crowd` | 459 | 49 | 43 | 255 | 3.3 | None |
| 820101 | `elastic` | 1,318 | 12 | 0 | 0 | 0.6 | None |
| 820102 | `library` | 860 | 86 | 30 | 72 | 0.6 | None |
| 820103 | `scripts` | 670 | 61 | 0 | 0 | 1.1 | None |
| 820104 | `dask` | 813 | 39 | 156 | 212 | 0.8 | None |
| 820105 | `cluster` | 726 | 62 | 70 | 215 | 2.2 | None |
| 820106 | `racks` | 682 | 33 | 97 | 300 | 0.8 | **P93, 1** |
| 820107 | `servers` | 1,048 | 97 | 101 | 265 | 1.8 | None |
| 820108 | `standins` | 1,006 | 82 | 112 | 276 | 2.7 | None |
| 820109 | `models` | 670 | 83 | 0 | 0 | 0.8 | None |
| 820110 | `heads` | 541 | 44 | 60 | 191 | 1.1 | None |
| 820111 | `bucket` | 495 | 51 | 57 | 74 | 1.5 | None |
| 820112 | `reruns` | 581 | 49 | 0 | 0 | 0.4 | None |
| 820113 | `folder` | 1,059 | 78 | 144 | 225 | 2.1 | None |
| 820114 | `slurm` | 1,041 | 30 | 155 | 276 | 1.5 | None |
| 820115 | `rivals` | 820 | 61 | 67 | 240 | 1.7 | **P20, 2** |
| 820116 | `pair` | 1,079 | 77 | 19 | 283 | 1.8 | None |
| 820117 | `hall` | 669 | 33 | 79 | 330 | 1.0 | None |
| 820118 | `queue` | 681 | 3 | 0 | 0 | 0.2 | None |

Those never drew three faults of machines, so 820119 to 820121 had only `pause_writer`, `blank_first` and `cut_from_drivers`, in that order, for 1.2 minutes each. They too ran on 0bfbbedb.
1aed9e1d then took back the recall of uploads, in four files of the driver. **Only 820122 to 820124 ran on that final library,** for 3.5 minutes each.

| Seed | World | Calls | Faults | Saves | Loads | Queued | Alarms |
|---|---|--:|--:|--:|--:|--:|---|
| 820119 | `cluster` | 255 | 15 | 26 | 81 | 2.2 | None |
| 820120 | `cluster` | 140 | 16 | 10 | 44 | 1.7 | None |
| 820121 | `cluster` | 176 | 21 | 17 | 62 | 1.5 | None |
| 820122 | `standins` | 796 | 67 | 108 | 254 | 2.6 | None |
| 820123 | `dask` | 400 | 21 | 73 | 112 | 0.5 | None |
| 820124 | `library` | 667 | 68 | 22 | 56 | 0.6 | None |

### The alarms

Both come from the library, both are open, and 12385896 has the same code for each.

- **820106: [`verify` passed a voter that had lost all 24 of its manifests](bugs/verify-passes-missing-manifests.md).** It reports a missing manifest only if too few machines or racks still have it, although its help says that it fails if any copy is missing. That is P50, which the checker reports here as P93. In a script with six voters, `verify` passed with five, four, three and two copies, and failed with one. A repair restored all six, as it restored that voter's in the run.
- **820115: two reads raised `PlanError` where `StoreError` is documented.** A persisted array's file was gone, work on it had been cancelled, and all three machines were then switched off. So a refusal was proper. But `fill_gaps` says that the computation "cannot be done again", even when its reason is that a chunk cannot be read "for now". The checker allows only `StoreError` and `MeshError` there. In that run the mesh was closed before the disks returned. A script with stand-in disks, whose chunks were moved away and back, got that error twice and then the right values.

### What was not reached

No world reported one of its own paths as unreached, and every episode of the analysts was played. But these were thin, or absent:

- One notice was given, in all the runs. One mesh moved ranks without a restart, one machine was found sick and one slow, and one woke beside its replacement.
- `elastic` acknowledged no save, so its runs show nothing about saves while a mesh changes size.
- No run began from an earlier release's store.
- Sixteen worlds did not run on 1aed9e1d.
- All that is "still not checked" above remains so.
