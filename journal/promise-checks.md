# Checks of the promises, from outside

Every run of `make history` against [the list of promises](../tests/history/promises.md), the failed ones too. Add each new run to the table.
`tests/history/README.md` describes the worlds, the drivers, the episodes and the faults.

## The runs

All in this table were made by models that wrote none of the library or its fixes. One to five worlds at a time shared three or four cores of a computer
with 32, and *load* is that whole computer's average at a run's start and end. None had burners. *Minutes* are those of faults, and an audit follows.
Drivers and workers are also killed, paused, suspended and interrupted in every run. The harness grew between the runs, and the
counts are what each printed at its end. One bug may give many violations.

| Seed | Commit | Worlds | Minutes | Load | Requests, and faults of machines | Calls | Faults | Violations |
|---|---|---|---|---|---|---|---|---|
| 4401 | 212931b | `servers`, `standins` | 5 | 14, 13 | The three plain drivers; the faults from before the analysts were added | 2,947 | 77 | P57: 2 |
| 4402 | 212931b | `folder` | 6 | 11, 38 | Both analysts, every episode | 358 | 82 | P4: 7, P10: 2, P14: 3, P20: 5, P30: 6, P40: 9, P42: 12, P57: 3, P70: 1, P72: 4, P87: 1 |
| 4403 | 212931b | `servers`, `standins` | 5 | 11, 37 | One plain driver; damaged and full disks, and a replaced voter | 1,317 | 105 | P47: 8, P93: 1 |
| 4404 | 212931b | `cluster` | 6 | 32, 50 | One plain driver, harmed writes, functions that catch everything; a paused writer, a replaced voter, blank machines first | 542 | 78 | P4: 2, P5: 111, P6: 10, P7: 1, P8: 6, P47: 39, P49: 1, P50: 1, P72: 3 |
| 4405 | 212931b | `slurm` | 5 | 41, 18 | One plain driver, and work past the time limit | 604 | 29 | P34: 8 |
| 4406 | 212931b | `folder` | 6 | 38, 23 | Harmed writes, second writers, two results | 353 | 85 | P6: 7, P14: 5, P21: 1, P54: 7, P56: 11, P70: 3, P72: 5 |
| 4407 | 212931b | `cluster` | 5 | 21, 52 | Long plans, hung files; a paused writer | 26 | 19 | P71: 2 |
| 4408 | 212931b | `folder` | 4 | 26, 52 | Long plans, and a writer that stops | 41 | 25 | P70: 2, P77: 1 |
| 4409 | 212931b | `folder` | 3 | 55, 45 | Long plans | 16 | 6 | P6: 1 |
| 4410 | baaf3af | `folder` | 5 | 50, 45 | Every episode of writing | 325 | 70 | P6: 6, P54: 3, P72: 1 |
| 4411 | ca4b87e | `cluster` | 6 | 50, 62 | One plain driver; blank machines first, a replaced voter, full and damaged disks | 505 | 47 | None |
| 4412 | 212931b | `pair` | 1.5 | 42, 120 | One plain driver; replaced voters | 385 | 13 | P5: 59, P47: 98, P49: 1, P50: 1, P57: 1 |
| 4413 | b8a161a | `servers` | 8 | 46, 61 | All | 2,114 | 156 | P20: 5, P30: 4, P40: 12, P50: 1, P54: 1, P56: 2, P57: 3, P70: 4, P72: 2, P77: 2 |
| 4414 | c4ec19d | `pair` | 2 | 62, 175 | One plain driver; replaced voters | 234 | 12 | None |
| 4415 | 7f1c128 | `folder` | 8 | 85, 43 | Both analysts, every episode | 485 | 100 | None |
| 4416 | 7f1c128 | `cluster` | 8 | 98, 60 | All | 635 | 65 | None |
| 4417 | d14e408 | `slurm` | 5 | 62, 69 | One plain driver, and work past the time limit | 549 | 28 | P34: 3 |
| 4418 | d14e408 | `standins` | 6 | 41, 39 | All | 1,571 | 113 | None |
| 4501 | 479f4a4 | `servers` | 8 | 23, 31 | All | 3,276 | 198 | None |
| 4502 | 479f4a4 | `slurm` | 5 | 23, 26 | One plain driver and both analysts, with work past the time limit | 984 | 28 | None |
| 4503 | 479f4a4 | `folder` | 6 | 26, 37 | Harmed writes, second writers, and a writer that stops | 417 | 114 | None |
| 4504 | 479f4a4 | `cluster` | 6 | 31, 84 | One plain driver and one analyst; a paused writer, blank machines first, a replaced voter, full and damaged disks | 933 | 82 | None |
| 4505 | 479f4a4 | `pair` | 2 | 37, 86 | One plain driver; replaced voters | 332 | 13 | None |
| 4507 | 479f4a4 | `folder` | 8 | 86, 183 | All | 3,460 | 164 | None |
| 4508 | 479f4a4 | `standins` | 8 | 183, 47 | All | 2,146 | 154 | None |
| 4509 | 479f4a4 | `cluster` | 7 | 94, 22 | All | 1,434 | 106 | None |
| 4601 | 8329548 | `folder` | 6 | 2, 127 | One plain driver and both analysts, with every episode of writing and signals that raise | 1,968 | 151 | None |
| 4602 | 8329548 | `cluster` | 6 | 2, 115 | All | 1,547 | 88 | None |
| 4604 | 8329548 | `slurm` | 6 | 127, 31 | One plain driver and both analysts, with work past the time limit | 1,408 | 41 | None |
| 4605 | 8329548 | `servers` | 6 | 115, 30 | All | 2,821 | 155 | None |
| 4606 | 8329548 | `standins` | 6 | 73, 13 | All | 2,256 | 140 | None |
| 5001 | bcafee6 | `folder`, `cluster` | 7 | 39, 78 | All | 1,435 | 137 | None |
| 5003 | bcafee6 | `folder` | 4 | 136, 143 | Both analysts, with dry writes and the four new episodes | 154 | 38 | None |
| 5004 | 6f1f470 | `bucket` | 6 | 143, 225 | One plain driver and both analysts, with every episode of writing | 318 | 29 | P20: 26 |
| 5005 | c1fa359 | `bucket` | 6 | 70, 263 | The same | 289 | 52 | P5: 1, P6: 1, P14: 1 |
| 5006 | 212931b | `folder`, `bucket` | 4 | 78, 277 | One analyst, with dry writes, second writers and the four new episodes | 321 | 63 | P14: 3, P42: 8, P56: 2, P57: 7, P70: 1, P72: 2 |
| 5007 | 2679af9 | `servers`, `slurm` | 5 | 146, 409 | Two plain drivers and both analysts | 1,304 | 129 | None |
| 5008 | 2679af9 | `standins`, `pair` | 4 | 190, 456 | One plain driver and one analyst | 599 | 84 | None |
| 5010 | c30a767 | `folder` | 6 | 362, 89 | Both analysts, with writes, moves, persisted arrays and signals | 413 | 91 | None |
| 5011 | c30a767 | `cluster` | 5 | 101, 165 | One plain driver and both analysts; a paused writer, blank machines first, a replaced voter, full and damaged disks | 237 | 55 | None |
| 5012 | 4615ba0 | `folder`, `bucket` | 5 | 69, 175 | One plain driver and both analysts | 770 | 131 | None |
| 5013 | 7bdaba7 | `servers` | 3 | 115, 40 | All | 1,558 | 103 | None |

baaf3af had the new protocol for writes, but not yet the fix for a function that catches SIGTERM, and each of its violations followed that signal.
b8a161a had none of the fixes for writes, functions or `persist`. 7f1c128 is the first with fixes in every subject.
At d14e408 `chain_of_short_operations_outlives_the_time_limit` was still open, and all three violations were that chain.
479f4a4 has its fix, and seed 4502 ran that chain six times.
8329548 has the fixes that came of the reviews. `pair` was not run on it.

Seed 4505 says little about saving: 62 saves were refused and 8 acknowledged. Each refusal came while one of the two voters was gone and not yet
forgotten. Saves went on after each of the four `repair --forget`.

- **Seed 5004 is the harness's fault.** The first form of `bucket` gave xarray a URL, which needs s3fs, so the analysts ended with `ImportError`.
- **Seed 5005 found two bugs of the library's.** Its P6 is [a write that waited past a dead worker](bugs/write-waits-past-a-dead-worker.md).
  Its P5 and P14 are one load by [a driver that was suspended](bugs/suspended-driver-blames-the-bucket.md), which 4615ba0 has the fix for.
  The first needs a rare moment, so the clean run of `bucket` at seed 5012 says nothing about it.
- Seed 5008 again says little about saving in `pair`: 6 saves were acknowledged and 36 refused, while voters were replaced six times.

## The campaign

`make chaos` was cut down to four cores: one lane each of `local`, `mpi`, `s3`, `cluster`, `files` and `spill`, and none of `slurm` or `cluster-mpi`.

| Seed | Commit | Minutes | Load | Calls | Faults | Violations |
|---|---|---|---|---|---|---|
| 4506 | 479f4a4 | 6 | 84, 109 | 2,813 | 50 | `failed_is_silent` (P22): 1, `unreached`: 1 |
| 4603 | 8329548 | 6 | 2, 73 | 2,578 | 54 | None |
| 5002 | bcafee6 | 8 | 39, 123 | 929 | 16 | `never_hangs`: 2, `unreached`: 1 |
| 5009 | 2679af9 | 7 | 409, 76 | 1,705 | 41 | None |

- **`failed_is_silent` is the library's fault:** [a mesh said that it had failed, and then carried on](bugs/failed-mesh-carries-on-after-a-cancel.md). The values were right.
- **`unreached` comes of so short a campaign.** A plain `write_file xarray new consolidated` was drawn only once, and Ctrl-C struck it.
  The same write was finished twice on disks with little room. The campaign was not run again.
- **Seed 5002 had too few cores.** Its lanes were `local`, `s3`, `files` and `spill`, and two worlds of histories shared their four cores, so 22 drivers
  started at once. In `files` and `spill` the meshes opened only about 65 s into the 120 in which every driver must first load a saved array. Those lanes gave up before
  their first fault. Their calls were ending all the while, and `within_limit` never succeeded.
- Seed 5009 had the lanes `files`, `spill` and `cluster`, with fewer drivers beside them. Neither seed had MPI or Slurm.

## Runs by the authors of fixes

These are as their authors reported them, and do not count as checks from outside.

| Seed | Code | Worlds | Outcome |
|---|---|---|---|
| 39 | The changes to the store | `cluster` | No violation |
| 39 | The changes to the store | `pair` | P21: 22, because the source was edited during the run |
| Not reported | The new protocol for writes | `folder`, for 3 minutes | 169 writes, 51 faults, no violation |

## What it catches at 212931b

| Request or fault | Promises | Seed | The known case |
|---|---|---|---|
| A dry run of a write, and of a save | P42 | 4402 | `a_dry_run_appends_nothing`, `explain_saves_nothing_from_any_kind_of_dict`, `a_dry_runs_block_does_not_run_the_job_for_real` |
| A save after `explain`, or beside a dry run | P4 | 4402 | `a_job_that_was_explained_first_really_saves`, `a_dry_run_does_not_swallow_another_threads_save` |
| NetCDF with `mode="r+"` | P72 | 4402 | `netcdf_mode_r_plus_keeps_the_other_variables` |
| Two appends; two replacements | P56 | 4406 | `a_write_that_returned_is_not_overwritten_by_a_slower_one`, `two_replacements_at_once_leave_the_one_that_returned` |
| Two jobs that add variables | P70 | 4406 | `two_jobs_that_add_variables_keep_the_dates_right` |
| A writer that is killed | P77 | 4408 | `a_script_killed_as_it_replaces_a_store_leaves_one_of_the_two` |
| A writer that is suspended | P56 | 4406 | **None: [a new bug](bugs/region-write-into-a-replaced-store.md)** |
| A paused machine that wakes | P71 | 4407 | `a_paused_machine_writes_nothing_when_it_wakes` |
| A signal that raises, in a write of Zarr | P54 | 4406 | `no_worker_goes_on_writing_once_a_timeout_has_been_raised` |
| The same, of NetCDF | P7 | 4404 | **None: [a new bug](bugs/signal-leaves-netcdf-lock-held.md)** |
| Blank machines that start first | P4, P5, P47, P49, P50 | 4404 | `blank_machines_that_start_first_found_no_second_store`, `blank_head_does_not_say_that_nothing_is_saved` |
| A replaced voter, of two | P5, P47, P49, P50 | 4412 | `store_that_verifies_outlives_its_next_lost_machine` |
| A full disk | P47 | 4403 | `one_full_disk_that_is_behind_does_not_stop_every_save` |
| Damaged records | P93 | 4403 | `verify_fails_for_a_save_whose_record_is_damaged` |
| A function that catches everything | P6, P8, P54, P72 | 4404, 4406 | `sigterm_to_a_worker_becomes_a_wrong_value` |
| The same, in `local_map` | P10 | 4402 | `disagreement_fails_the_mesh_though_the_function_catches_it` |
| A function with two results | P14, P21 | 4402, 4406 | `function_with_two_results_cannot_be_recovered`, `loop_of_a_function_with_two_results_fails_the_mesh` |
| Settings that change | P40 | 4402 | `two_calls_keep_their_own_class_settings`, `function_sees_a_variable_however_it_reads_it`, `function_sees_a_variable_that_was_unset` |
| A function that calls `np.seterr` | P20 | 4402 | `a_function_that_calls_seterr_ends_the_mesh_later` |
| `persist`, and then a removed file | P57 | 4401, 4402 | `persisted_arrays_are_joined_from_memory`, `release_drops_the_only_copy_of_a_persisted_array` |
| A save, and then a removed file | P30 | 4402 | `a_saved_array_is_recovered_from_its_save_and_not_from_its_file` |
| A long plan | P6 | 4409 | `long_plan_hides_a_dead_worker` |
| A hung file | P87 | 4402 | `hung_file_hides_a_dead_worker` |
| A Slurm job that runs out of time | P34 | 4405 | `chain_of_short_operations_outlives_the_time_limit`, `recovery_late_in_a_job_does_not_make_the_next_job_futile` |
| A dry run with `compute=False`; `skerry explain`; a script that clears its target | P42 | 5006 | Those of [writes in a look](bugs/looking-writes.md) |
| `persist`, a removed file, and then Ctrl-C in a move or a lost worker | P14, P57 | 5006 | Those of [persisted arrays](bugs/persist-is-a-cache.md) |
| A dry run of a write to S3, and two appends there | P42, P56 | 5006 | As on a file system |

The P50 of seed 4413 has the signs of `verify_does_not_call_lost_a_version_that_nobody_reads`. The matches were made by reading the errors and the files, and not by trial fixes.

## What it did not catch

- **The requests are there, but no run showed the bug:** a write in place over its own source that loses a worker; a failed write that leaves a row
  neither old nor right; a persisted array that is crowded out; a lock that a signal leaves held in a save or a close. Most need a moment that is rarely hit.
- Damaged chunks, and a replaced voter among three or four, broke no promise at 212931b.
- The first forms of two faults missed their bugs. The paused writer was paused before it had written (seed 4404), and the long plan
  was never reached on so busy a computer (seeds 4402, 4407 and 4408). Both were sharpened, and then caught them.
- Large moves of an array with no file that are cut short, an edited module, and a handler that cancels or closes the mesh broke no promise at 212931b (seed 5006).
- Real writes with `compute=False`, and two stores that are joined on purpose, came only with seeds 6007 and 6009. Damaged or full spill, faults of S3 itself
  and the loss of a Slurm node are left to the campaign.

## Changes to the rules

No rule is weaker for the three plain drivers. One is stricter: a recovery that was logged before a fault, and had ended, no longer counts as
news of that fault. With that, the record of seed 4402 also breaks P6 once, in its hung file.

An analyst's call may name beforehand the errors that would be honest answers, such as a refusal of a second writer. The seconds in which an
analyst asks nothing of its mesh do not count towards the 30 in which it must be told.

A persisted array that is read after a fault must not need its file, whatever the fault was. That rule came with seed 5003.

## A rule of the campaign that had been loosened

When stores came to be swapped member by member, `has_whole_draft` began to excuse a missing target if the *old* array was whole beside it.
It again asks that all of the new one is there, in the draft or already moved up from it.

That was checked at 8329548 by a model that had not written it, since seed 4603 cut short no write that was already whole. Each of the campaign's eleven ways
of writing was copied before every rename, and so was the undoing of each cut-off swap. Wherever a missing target was excused, the draft
was then taken away, or lost its metadata or a chunk, or had a chunk cut short or made old. All 138 such forgeries were caught.

The rule was still looser than at 212931b in one state: it excused a draft that opens and reads as blanks, because its chunks have
moved up before its metadata. That state is [a bug](bugs/cut-off-swap-leaves-a-draft-that-reads-as-blanks.md). A draft that opens is now
judged as it stands, which refuses that state and no other. Neither form of the rule asks for the metadata of a draft's *group*.

A second reader checked the last change to `_holds_in_draft`: it only takes an excuse away.

## Changes to the checks between 650ea22 and 4615ba0

These were read by a model that had not written them. None had to be put back.

| Change | Verdict |
|---|---|
| `_holds_in_draft` is gone | Stricter. A draft counts only if it opens and is right as it stands, as at 212931b |
| A source that changed excuses no recovery | Stricter. An excuse is gone, and its test now asks for the violation |
| A refusal is excused if the refused *step* is a transform, and no longer if the program has one | Stricter. The bound on its size is the same |
| `signal_on_a_busy_machine_leaves_no_netcdf_lock_held` strikes from any thread, and asserts that it struck | As strict. At 212931b it still hangs on xarray's lock |
| Three cases lost the mark of a known bug | Their bodies are unchanged |
| P62 gained a note of an exception | [A broken promise](bugs/two-hops-send-more.md), since fixed. The note is gone, and no row's sentence has changed |

## The check at dec3227

It was made by a model that wrote none of the library. At most 13 of its drivers at a time shared 16 cores, so most worlds had only one. None had burners.
No run was repeated.

| Seed | World | Minutes | Load | Drivers | Calls | Faults | Violations |
|---|---|---|---|---|---|---|---|
| 5102 | `cluster` | 6 | 4, 47 | `recover` | 883 | 52 | None |
| 5103 | `servers` | 6 | 4, 46 | `raise` | 950 | 50 | None |
| 5104 | `pair` | 6 | 4, 47 | `raise` | 953 | 40 | None |
| 5105 | `standins` | 6 | 4, 48 | `tight` | 1,166 | 67 | None |
| 5106 | `folder` | 6 | 46, 82 | Both analysts | 842 | 154 | None |
| 5107 | `bucket` | 6 | 47, 86 | The analyst that recovers | 434 | 77 | None |
| 5108 | `slurm` | 6 | 48, 88 | The analyst that recovers | 11 | 4 | **P34: 1** |
| 5109 | `cluster` | 3 | 57, 35 | All | 1,507 | 85 | None |
| 5110 | `servers` | 3 | 57, 67 | `recover` and both analysts | 1,043 | 106 | None |
| 5101 | The campaign: `files`, `spill`, `cluster-mpi` | 10 | 4, 58 | Three in each lane | 6,498 | 150 | None |

**Seed 5108 broke P34**, in one of two plays of `lost_worker_near_the_time_limit`. A worker was killed about 20 s before the limit, as a step of 52 s began.
49 s later the call raised "Slurm job 8 ran out of time, and none of its work could be checkpointed, so the next would get no further".
These are the signs of [a late recovery that is taken for futile](bugs/late-recovery-taken-for-futile.md), which is marked as fixed. It has no case of its own yet.
The likely cause, from reading and not from a trial: Slurm ended the job about 29 s after its limit, and `look` in `driver/recovery/time_limit.py` counts that overtime
as work at risk. So 49 s passed `_BUSY` (0.8) of a whole job, though the step would have fitted in the next. The existing case is open to the same chance.

The campaign had no Slurm lane. `folder` and `bucket` acknowledged only two saves each, and `slurm` none. `pair` acknowledged 36 and refused 150,
while voters were replaced eleven times.

### A second reading of changed tests

| Change | Verdict |
|---|---|
| The sweep's short lease applies only to "pause" (704a3df) | As strict in what it asserts. It is 4 s, of which a writer uses 3. Under the other harms a lease no longer lapses, so a lapse together with Ctrl-C or a lost worker is not tried, as it was by chance |
| The sweep excuses an absent `.zmetadata` (efc81da) | **Looser than it need be.** It excuses any list that yields no variable, so also an empty or damaged one, and one that goes after the second writer has *replaced* the store. A form that excuses only a missing key, and only after a second write of a region, passed all 40 steps of "w 2" under "pause" on both `fsspec` and `s3`. Only step 24 needed it. So nothing is hidden today, and that form has since replaced this one |
| `test_a_daemon_may_write_once…` starts a new session (6259815) | **Narrower, on purpose.** The assertion is the same, but the old workload, a child in the same session, is now refused. `test_a_program_that_outlasts_the_look_changes_only_its_own_files` asserts that, and the bug's file records the cost |
| `tests/plan/test_moves.py` (eb2dec6) | Stricter. Two hops are gone, and exactly 511/512 of the bytes must move in six cases, where one case allowed nearly twice the array. Phases and scratch are bounded too. `test_every_piece_arrives` checks the values, with `FEW_PEERS` at 1 |
| `test_a_collective_check` (98bc3da) | As strict. The damage, the trials and the assertion are the same, and it calls the functions that the workers call |
| `free_ports` (7ad32ac) | As strict. It asserts nothing, and changes no limit or timing |

### Seed 5108 again, at ce2e7bc

After [the fix](bugs/late-recovery-taken-for-futile.md), its author ran the same command once: 11 calls, 4 faults, both plays of that episode, and no violation.
How late Slurm ends a job is a matter of chance, so the test of the fix gives it 29 s. Nobody else has tried to break that fix.

## The check at 8863be6, and of the fixes after it

It was made by a model that wrote none of the library. Up to five runs at a time shared four cores, with no burners, and no run was repeated.
*Trial* is a merge, which was not kept, of the fixes that were then under way; the commit is that of its fixes for writes.

| Seed | Code | World, or lanes | Minutes | Load | Drivers | Calls | Faults | Violations |
|---|---|---|---|---|---|---|---|---|
| 6001 | 8863be6 | `cluster` | 5 | 3, 66 | `recover`, `analyst` | 268 | 56 | None |
| 6002 | 8863be6 | `bucket` | 5 | 3, 63 | Both analysts | 271 | 61 | None |
| 6003 | 8863be6 | `slurm` | 8 | 3, 82 | The analyst that recovers | 12 | 8 | None |
| 6004 | 8863be6 | `servers` | 4 | 66, 88 | `raise`, `tight` | 500 | 30 | None |
| 6005 | 8863be6 | The campaign: `slurm`, `s3` | 6 | 63, 96 | Two in each | 853 | 26 | None |
| 6006 | 8863be6 | `standins`, `pair` | 4 | 88, 82 | `recover` | 476 | 53 | None |
| 6007 | 8863be6 | `folder` | 3 | 47, 65 | Both analysts, with delayed writes | 40 | 2 | P20: 16, the harness's |
| 6008 | 8863be6 | `folder` | 4 | 65, 84 | The same | 279 | 55 | **P56: 13** |
| 6009 | 8863be6 | `rivals` | 5 | 83, 97 | `recover` | 523 | 27 | P5: 38, P20: 97, P49: 1, the harness's |
| 6010 | 8863be6 | The campaign: `files`, `mpi` | 5 | 94, 93 | Two in each | 990 | 40 | `unreached`: 1 |
| 6011 | 8863be6 | `rivals` | 6 | 65, 108 | `raise`, `recover` | 880 | 46 | None, but it was stopped in its audit |
| 6012 | 8863be6 | The campaign: `spill`, `local` | 5 | 93, 86 | Three in each | 854 | 22 | `unreached`: 1 |
| 6013 | Trial, 91a18c2 | `folder` | 6 | 89, 92 | Both analysts, with every episode of writing | 300 | 47 | None |
| 6014 | Trial, cae357a | `rivals` | 5 | 108, 111 | `raise`, the analyst that recovers | 533 | 56 | None |
| 6015 | Trial, cae357a | The campaign: `cluster`, `cluster-mpi` | 5 | 86, 113 | Two in each | 610 | 26 | `unreached`: 2 |
| 6016 | Trial, 8a8d361 | `bucket` | 6 | 91, 122 | Both analysts, with every episode of writing | 225 | 44 | **P56: 1, P76: 1** |
| 6017 | Trial, 5cb5b5c | `slurm` | 6 | 109, 98 | Both analysts | 23 | 8 | None |
| 6018 | Trial, a7bcf68 | `cluster` | 6 | 113, 87 | `recover`, the analyst that recovers; only the longer faults of machines | 393 | 62 | None |
| 6019 | Trial, 4ff0f21 | The campaign: `spill` | 5 | 102, 78 | Three | 499 | 15 | `unreached`: 2 |
| 6020 | Trial, fb42324 | `servers` | 5 | 101, 83 | `tight`, `analyst` | 536 | 76 | None |
| 6021 | Trial, b62a9c7 | `folder` | 4 | 78, 83 | Both analysts | 305 | 64 | None |
| 6022 | Trial, b62a9c7 | `folder` | 5 | 86, 78 | Both analysts, with delayed writes | 454 | 88 | None |
| 6023 | 1c0d429 | `standins` | 3 | 73, 75 | `tight`, `recover`, `analyst` | 1,046 | 58 | None |

- **Seed 6008 found [a delayed write that fills another program's store](bugs/delayed-write-into-a-replaced-store.md).** The run itself printed no violation, since the first form of the rule
  allowed that. The documents do not, so the rule was made stricter, and the count is that of the same record checked again. The P56 of seed 6016 is what was left of that bug in an object store.
- **The P76 of seed 6016 is [a delayed write that goes on after a timeout](bugs/delayed-write-goes-on.md).** Seed 6022 ran after its fix. Scripts that then tried to break the fix found three ways in which it still goes on.
- At seed 6007 the new episodes asked for the truth of a `Delayed`, which raises. At seed 6009 the harness loaded a set-aside save as if it had other arrays than it had.
  Its audit also left the added machine with a list of heads that were all off, so two machines were away at once. Seed 6011 had that second flaw too, and was stopped as it
  reached it, after four joins and the loading of every name.
- **Each `unreached` comes of so short a campaign.** `release` was never drawn at seeds 6012 and 6015. The write of seed 6010 was drawn twice and that of seed 6015 once, and a machine was lost or cut off in each.
  Seed 6019 drew no `redistribution`, and its one plain `xarray r+` met a full spill disk.
- In seed 6005, nine time limits of Slurm's were outlived. In `pair`, only 4 saves were acknowledged and 37 refused, while voters were replaced seven times.

### What was added

- Real writes with `compute=False`, in every mode of Zarr and NetCDF. The template is looked at, and is then filled under a fault, filled by two programs, or replaced first.
- The world `rivals`, in which a second store is founded, saved to and joined to the first, and in half the plays a machine loses its power meanwhile. One excuse came with it: while that store is apart,
  a load may say that nothing is saved. [The documents](../docs/clusters.md) warn of that, but P4 as it is worded does not hold there.
- Two rules are stricter. A draft no longer stands for an array once its write has returned, which the first form of this check had allowed too. And a `skerry explain` that crashes is a violation, where it used to pass for having written nothing.

### A second reading of the check

| What | Verdict |
|---|---|
| The list of promises | The sentences of all 68 first rows are unchanged, and no row's has changed since it was added |
| `check.py`, from 650ea22 to 8863be6 | Stricter, by the rule for `read_kept`. The rest changes only how a violation is printed |
| `analyst.py` and `writes.py` | They only add requests. The time spent listing a file counts as time away, rightly, as the mesh is not asked then. In a bucket the long files have 48 rows, and no script clears its target |
| `world.py` | It only adds `bucket`. Its imitation of S3 takes one request at a time, so no race within the bucket is tried |
| Against the first form of the check | No rule is weaker for the plain drivers, whose records of seeds 6004 and 6006 that form passes too. After a failed write the old array may lie in `skerry-old-…`, where only a draft was looked for |
| Forged violations | All were caught in the record of seed 6004, and so were the four of the earlier audit of the campaign's checker |

### The reproductions of earlier audits, at 8863be6

None has regressed. Two fail as they do at 212931b, and are documented: `reduction_is_a_scalar` and `dask_compute_brings_results_to_the_driver`.
Five more gave no verdict at first, and passed when each was run once more. `gaps_are_filled_from_the_day_before` had lacked Bottleneck. The others had run three at a time on the busy cores, and were
then run singly. Three on clusters had passed their 150 s, and then took 36 to 85. `interrupted_load_leaves_no_pin` had not managed its 300 presses.

### What it still cannot see

A real loss of power, faults within S3, a join of three stores or under another head's name, removals beside a join, a Dask `Client`, and xarray's trees. With so few cores each lane met only about 10 to 20 faults,
so many of the campaign's harms were never dealt.

## The check at 8dd38bc, and of the fixes after it

It was made by a model that wrote none of the library. About three runs at a time shared four cores, with no burners, and no run was repeated.

| Seed | Commit | World, or lanes | Minutes | Load | Drivers | Calls | Faults | Violations |
|---|---|---|---|---|---|---|---|---|
| 6101 | 8dd38bc | `folder` | 5 | 86, 104 | Both analysts | 347 | 77 | None |
| 6102 | 8dd38bc | The campaign: `spill` | 6 | 86, 127 | Three | 540 | 12 | `unreached`: 2 |
| 6103 | 8dd38bc | `bucket` | 5 | 86, 104 | Both analysts | 365 | 77 | **P56: 2** |
| 6104 | 941e630 | `cluster` | 5 | 104, 105 | `tight`, the analyst that recovers | 378 | 66 | None |
| 6105 | 941e630 | The campaign: `s3`, `files` | 5 | 127, 109 | Two in each | 753 | 30 | `unreached`: 1 |
| 6106 | 941e630 | `rivals` | 4 | 104, 108 | `raise` | 440 | 27 | None |
| 6107 | 941e630 | `slurm` | 4 | 105, 79 | The analyst that recovers | 8 | 3 | None |
| 6108 | 941e630 | `pair`, `standins` | 4 | 109, 78 | `tight` | 597 | 57 | None |
| 6109 | 941e630 | `servers` | 4 | 108, 103 | `recover`, `analyst` | 490 | 59 | None |
| 6110 | 941e630 | The campaign: `cluster-mpi`, `slurm` | 5 | 79, 131 | Two in each | 748 | 23 | None |
| 6111 | 0f83cb7 | The campaign: `spill`, with the harms of spill, Ctrl-C and handlers | 6 | 78, 80 | Three | 406 | 9 | `unreached`: 2 |
| 6112 | 0f83cb7 | The campaign: `local`, `mpi`, `cluster` | 4 | 104, 63 | Two in each | 679 | 28 | None |
| 6113 | bd40415 | `folder`, `bucket` | 5 | 112, 56 | `analyst` | 379 | 77 | None |
| 6114 | ac9e370 | `standins` | 4 | 56, 53 | `tight`, the analyst that recovers | 591 | 80 | None |

- **The P56 of seed 6103 was already known:** [a delayed write that fills another program's store](bugs/delayed-write-into-a-replaced-store.md), in a bucket.
- **Each `unreached` comes of so short a campaign.** Seeds 6102 and 6111 drew no `redistribution`, and 6111 no `release`. The one plain overwrite of 6102 met a full spill disk, and the one `release` of 6105 a Ctrl-C.
- In `pair`, 8 saves were acknowledged and 32 refused, while voters were replaced seven times.

### Bits flipped in spill at any moment

The campaign damages spill only between jobs, so it never tries the shield or the guards. A script did: it flipped one bit of one spill file, at a random moment of one of 13 kinds of operation,
on two workers under a limit of 4 MiB. It is not in the repository. Its flips go through the system's cache, so they also reach pages that have not yet been to the disk.

| Seed | Commit | Operations | Flips | Right | `StoreError` | `MeshError` | Wrong |
|---|---|---|---|---|---|---|---|
| 6150 | 941e630 | All, but most were computed too late for their flip | 37 | 8 | 26 | **3** | 0 |
| 6151 | 941e630 | `x[order]` | 16 | 4 | 10 | **2** | 0 |
| 6152 | 1a2141f | All but that | 102 | 51 | 49 | 0 | **2** |
| 6153 | ef0e045 | `x[order]`, and assignments | 35 | 12 | 23 | 0 | 0 |
| 6154 | f4519be | An anomaly | 193 | 83 | 108 | 0 | **2** |
| 6155 to 6157 | 75d620a | An anomaly, and a sort | 159 | 53 | 104 | 0 | **2** |

The five `MeshError`s are [a damaged index](bugs/damaged-index-fails-the-mesh.md), whose fix seed 6153 did not break. One wrong value of seed 6152 is [damaged totals](bugs/damaged-totals-go-unnoticed.md), whose fix seed 6154 did not break.
The other was a sorted row. It came again when a bit was flipped between the writing of a cell and the adding up of its bits. The two of seed 6154 are single elements of a large result, and look the same.
Those cells had 2 MB, a fifth of their file, so that gap is longer than an instant. It is [still open](bugs/spill-damaged-meanwhile.md), and the last seeds sorted two more such rows.

### A second reading of the changes since 8863be6

Only `tests/history` had changed. Every new rule has a forged violation that it finds.

| Change | Verdict |
|---|---|
| A load may say that nothing is saved while a second store is apart | **Looser than it need be.** It also excused a second store that forgot a save of its own. Now only older saves are excused, and the records of seeds 6009, 6011 and 6014 break P4 no more than before. What is excused still breaks P4, so it now has [an entry](bugs/blank-cluster-says-nothing-is-saved.md) and a case |
| `skerry-kept/…` may hold a version of another name | Needed. The version must still be whole, and no other world has such names |
| `joins_keep_every_save` | It can fail. It covers three names in each join, and only saves that returned. That the loser of a driver's own name is kept is not checked |
| Templates and fillings in `files.py` | No weaker for other writes. A failed filling may leave blanks in Zarr, as its template did. Only a timeout was followed by a later write that must stay; now Ctrl-C is too |
| A draft after a write has returned; `explanations_end_well` | Stricter |
| `rivals` removes no names, and spares its probes | They narrow only that world |

### What it still cannot see

All that the last check could not. Neither harness damages spill during an operation, and the campaign's `hang_spill` and `damage_spill` missed in four of seven tries.
`folder` and `bucket` had only analysts, and so no plain saves, and `slurm` made only eight calls.

## The check at 22c3623, and of the last fixes

It was made by a model that wrote none of the library, with the harness unchanged. Two or three runs at a time shared four cores, with no burners, and no run was repeated.
The first row is the exception: it comes from [a reading of the writers](readings/writers-again.md), and shares only its seed with the earlier run 6103.

| Seed | Commit | World, or lanes | Minutes | Load | Drivers | Calls | Faults | Violations |
|---|---|---|---|---|---|---|---|---|
| 6103 | c3d4584 | `bucket` | 4 | Not recorded | Both analysts, with only the two episodes of templates | 289 | 58 | None |
| 6201 | 22c3623 | `bucket` | 5 | 36, 92 | Both analysts | 269 | 58 | None |
| 6202 | 22c3623 | The campaign: `spill`, `files` | 5 | 36, 78 | Three in each | 879 | 17 | None |
| 6203 | 22c3623 | `folder` | 5 | 36, 91 | `recover`, both analysts | 544 | 89 | None |
| 6204 | 22c3623 | `bucket`, `folder` | 4.5 | 92, 37 | `analyst`, with only delayed writes, stopped writers, looks and signals | 451 | 63 | None |
| 6205 | 22c3623 | The campaign: `spill`, `s3`, with signals and the harms of spill | 4.5 | 78, 35 | Three in each | 1,018 | 26 | `never_hangs`: 2 and `complete`: 1, from a wrong command. `unreached`: 1 |
| 6206 | 0404bf8 | `cluster` | 4 | 37, 32 | `tight`, the analyst that recovers | 384 | 52 | None |
| 6207 | 0404bf8 | `standins` | 4 | 35, 20 | `tight`, `recover`, `analyst` | 898 | 60 | None |
| 6208 | ca136c8 | The campaign: `s3`, `cluster` | 4.5 | 32, 34 | Two in each | 779 | 31 | None |
| 6209 | ca136c8 | `servers` | 4 | 20, 34 | `recover`, `analyst` | 638 | 65 | None |
| 6210 | abbf356 | `bucket`, `folder` | 4 | 15, 44 | Both analysts | 513 | 110 | None |
| 6211 | abbf356 | The campaign: `spill`, `files` | 3 | 15, 33 | Three in each | 727 | 15 | `unreached`: 3 |

- **Seed 6205 was started wrongly.** Its `--only` dealt `damage_spill` to the `s3` lane, which has no spill disk, so that lane's own assertion ended it after a minute.
  The two calls that count as hangs had begun in the last 1.1 s of its record. The `spill` lane ran to its end. The one `xarray w` from a changing source met a Ctrl-C, and so is `unreached`.
- In the three minutes of seed 6211, no `redistribution`, `release` or new write to a disk that fills succeeded, so it says nothing of them.
- `rivals`, `pair`, Slurm and MPI were not run, and spill was damaged only between jobs.

## The check at e6a87bc

It was made by a model that wrote none of the library. Three or four runs at a time shared six cores, with no burners, and no run was repeated.
Every world and every kind of lane was run. The sentences of the 68 first rows of the list are unchanged.

| Seed | World, or lanes | Minutes | Load | Drivers | Calls | Faults | Violations |
|---|---|---|---|---|---|---|---|
| 7001 | `slurm` | 7 | 2, 52 | `recover`, both analysts | 1,217 | 48 | None |
| 7002 | `rivals` | 5 | 2, 46 | `raise`, `recover` | 1,782 | 50 | None |
| 7003 | `pair` | 4 | 46, 95 | `raise`, `tight` | 810 | 37 | None |
| 7004 | The campaign: `slurm`, `mpi` | 6 | 52, 70 | Two in each | 1,080 | 29 | `bounded`: 1, the harness's. `unreached`: 2 |
| 7005 | `bucket` | 6 | 95, 57 | `recover`, both analysts | 516 | 90 | None |
| 7006 | `cluster` | 6 | 70, 116 | `tight`, `recover`, the analyst that recovers | 704 | 66 | None |
| 7007 | The campaign: `spill`, `files` | 7 | 57, 116 | Three in each | 1,274 | 31 | None |
| 7008 | `folder` | 6 | 116, 109 | `raise`, both analysts | 1,234 | 145 | None |
| 7009 | The campaign: `cluster-mpi`, `s3` | 6 | 116, 95 | Two in each | 849 | 35 | `unreached`: 1 |
| 7010 | `servers` | 5 | 109, 70 | `recover`, `tight`, `analyst` | 925 | 70 | None |
| 7011 | The campaign: `cluster`, `local` | 6 | 95, 67 | Two in each | 1,109 | 47 | **`no_false_alarm` (P20): 2.** `unreached`: 2 |
| 7012 | `standins` | 5 | 70, 56 | `raise`, `recover`, the analyst that recovers | 1,235 | 98 | None |
| 7013 | The campaign: `slurm`, with an intruder, time limits, killed daemons, and damaged and cut links | 5 | 63, 54 | Two | 669 | 15 | None |
| 7014 | The campaign: `local`, with only links that come back | 3 | 67, 48 | Two | 448 | 9 | `unreached`: 3 |

- **Seed 7011 broke P20.** Ctrl-C came as xarray was first importing Dask, and left that half imported. Each later `to_netcdf` of that driver raised
  `AttributeError: module 'dask' has no attribute 'utils'`. A script repeats it, at 212931b too, and also with xarray alone.
- **The `bounded` of seed 7004 compared two sets of workers.** It gave 1.42 shards, in a call during which the mesh moved to a new Slurm job. `redistribution` discards its figures after a recovery,
  but not after a move. With `release()` between its two readings, the same arrays gave 1.40; with it before them 1.07, and with none 1.04. On shards of 100 MiB those were 1.07, 1.03 and 1.02. The job was left as it is.
- **The `unreached`.** Ctrl-C struck the writes of seeds 7004 and 7009 whenever they were drawn. Those of seed 7011 are two sorts of `netcdf w`, of which one met that `AttributeError` and one a failed mesh.
  Seed 7014 failed no mesh, so nothing was recovered by hand.
- In `pair`, 38 saves were acknowledged and 96 refused, while voters were replaced seven times.

### Further requests and faults

These ran on the recorder and the rules of `tests/history`, by scripts that are not in the repository. All had junk sent to random listening ports, and the cluster's secret looked for in every command line and environment.
Where there is a network it was tapped, for that secret, saved names and plain integers.

- *More requests:* seeded arrays, errors in the data and in a function, xarray, sorts, bad indices, mixed dtypes, a gather of 72 MB, `bytes_moved` against `stats()`, a target that is its own source,
  a selection beside damaged chunks, a source that changes, a save opened by zarr, and a read of a failed mesh.
- *Power:* each disk is an ext4 image, which is shut down without flushing its journal, so all that was not synced is lost. Machines lose power singly, and all together just as a save returns.

| Seed | World | Minutes | Load | What was added | Calls | Faults | Violations |
|---|---|---|---|---|---|---|---|
| 7020 | `folder` | 1 | 28, 38 | More requests | 246 | 3 | None |
| 7021 | `servers` | 4 | 40, 78 | Power, 9 times for all | 1,008 | 39 | None |
| 7022 | `cluster` | 5 | 78, 74 | More requests | 655 | 38 | None |
| 7023 | `cluster` | 4 | 53, 112 | Power, 5 times for all | 306 | 26 | None |
| 7024 | `slurm` | 4 | 112, 95 | More requests; the controller is killed | 190 | 15 | None, but an `open` took 179.6 s |
| 7025 | `pair` | 3 | 95, 98 | Power, 21 times for both | 619 | 37 | None |
| 7026 | `standins` | 4 | 98, 75 | More requests | 837 | 36 | None |
| 7027 | `servers` | 0.5 | 124, 101 | Power, with servers whose syncs do nothing | 236 | 9 | P4: 9, P5: 30, P47: 63, as this control should |
| 7028 | `slurm` | 4 | 97, 91 | As 7024, with no junk for `srun` | 723 | 16 | None |
| 7029 | `slurm` | 4 | 65, 38 | The same, with a `lease` of 2 s | 109 | 13 | P7: 2, P15: 3, P21: 2, and it was stopped before its audit |
| 7030 | `slurm` | 3 | 38, 62 | That lease, with the controller left alone. The meshes took 39 jobs | 619 | 8 | None |

- In seed 7024 junk also reached the ports of Slurm's own `srun`. Three starts failed just then, two of them with `srun`'s complaints, and the next job queued behind jobs that were slow to end.
- **In seed 7029 the killed controller forgot its last job, and gave that number out again.** Slurm then cancelled the job, which failed two meshes, and drained the only node, so later meshes queued for ever.
  Three of the violations are a new mesh that was refused while the controller was down. So P24 holds only for a mesh that is running, and a controller that remembers it. In seed 7028 Slurm ended one job that it had so forgotten, and the mesh recovered.

**P45 is broken.** Two programs saved one name, in a folder and on stand-in disks. The save that began later won in all 16 plays with no fault, a killed or paused worker, or a suspended driver *during* the earlier save.
It lost in all 8 in which the earlier one first had to recover, or to resume after `release()`. It also loses with no fault, if the earlier one waits for a small live array to be computed and copied.
A save takes its stamp only after those waits. That is so at 212931b too. A first form of the script held up its own second saver, and so gave no verdict in 10 plays.

The 46 cases that are marked as known bugs were run once, and all still fail: 16 `lost`, 9 `wrong`, 1 `security`, 1 `hang`, 1 `crash` and 18 `promise`. The promises that the README's known issues touch are therefore still broken.

### What this record says nothing of

- **No evidence:** P11 at its size, P35, P59, P61, P62, P65, and the clock of P24. Of the further promises: P79 to P82, P88 to P90, P94, P96 to P98, and P100 to P105.
- **Only a part:** P9 and P18 on shards of 12 and 100 MiB; P13 across transports only as far as exact answers agree; P19 for the gather; P30 for saves and loads; P41 for xarray itself; P42 without its peak;
  P44 on machines' own disks; P52 without links; P63 and P66 for the cluster's secret and not a mesh's; P64 for junk; P68 for the listeners.
- P16 was read from the errors' texts. Each failure of a running mesh named a rank and a line. A start or a recovery that is refused names no rank.

### A third reading of the changes since 8863be6

| Change | Verdict |
|---|---|
| `error_times` in the campaign's checker | Stricter. Any refusal in a call that recovered was exempt from the 30 s, and now only `NotSavedError` is |
| The weight of `statistic` in the campaign's driver | It is again what it was at 4a93f4a9, and draws more of that job |
| A second store may say that nothing is saved | **Still looser than it need be.** The last reading narrowed it for `load`, but `load_state` and `load_own` were excused even for a save made to that second store. They no longer are, and a forged violation that passed is now found. Seed 7002 passes the narrower rule too |
| `wait_for_end` in the analyst; `spared` in the nemesis | As strict. The wait is 30 s as before, and only the probes of `rivals` are spared |
| The other changes to `check.py`, `files.py` and `cases_found.py` | As the last reading found. No case that was there has lost an assertion |
| `test_nothing_looks_at_the_stack_of_a_replay` watched only its own mesh (f0452040) | **Looser.** It patched the lookout after the mesh had started, and so passed with the fix's line in `_send_when_idle` taken back, which its first form caught. It now patches the class first and counts only its own mesh's looks. It fails with either that line or the guard taken back |
| `test_a_block_keeps_its_table_of_sizes…` asks for `stats()` (07eee77c) | **Narrower, on purpose.** The assertion is the same, but the old workload now fails it: the lines are dropped, with a warning. explain.md says so, and `test_a_block_notes_no_planned_work_as_finished` asserts it, so both cannot hold |

## The check at 4418e2c0, and of the last fixes at d6be74a9

It was made by a model that wrote none of the library, with the harness unchanged. Two or three runs at a time shared four cores, and later up to seven shared twelve. There were no burners, and no seed was repeated.
*Power* and *more requests* are those of the last check. *A failing bucket* is new, and not in the repository either: for 2 to 15 s at a time the imitation of S3 says "Slow Down" to all requests
or to a quarter, answers late, or carries out a write and answers 500. Those faults excuse no error.

| Seed | Commit | World, or lanes | Minutes | Load | Calls | Faults | Violations |
|---|---|---|---|---|---|---|---|
| 7101 | 4418e2c0 | `bucket` | 6 | 71, 81 | 619 | 94 | None |
| 7102 | 4418e2c0 | The campaign: `s3`, `files` | 6 | 71, 72 | 915 | 41 | `unreached`: 1 |
| 7103 | 4418e2c0 | `servers`, with power | 4 | 96, 83 | 612 | 41 | None |
| 7104 | 4418e2c0 | A failing `bucket` | 4 | 83, 83 | 470 | 49 | None |
| 7105 | 4418e2c0 | `slurm` | 5 | 81, 47 | 362 | 31 | None |
| 7106 | 4418e2c0 | `folder` | 4 | 72, 46 | 512 | 79 | None |
| 7107 | 4418e2c0 | The campaign: `slurm`, `spill` | 4 | 83, 122 | 813 | 18 | `unreached`: 1 |
| 7108 | 4418e2c0 | `rivals` | 3 | 46, 86 | 427 | 17 | None |
| 7109 | 4418e2c0 | `standins`, with more requests | 3 | 47, 77 | 498 | 25 | None |
| 7110 | 4418e2c0 | The campaign: `cluster`, `mpi` | 2 of 3 | 122, 67 | 245 | 12 | No verdict: it was stopped to take the last fixes |
| 7121 | d6be74a9 | `bucket` | 5 | 67, 86 | 528 | 84 | None |
| 7122 | d6be74a9 | A failing `bucket` | 4 | 67, 81 | 468 | 60 | P20: 1, the harness's |
| 7123 | d6be74a9 | The campaign: `s3`, `files` | 4 | 65, 78 | 792 | 33 | `unreached`: 1 |
| 7124 | d6be74a9 | `slurm` | 5 | 65, 64 | 649 | 40 | None |
| 7125 | d6be74a9 | The campaign: `slurm`, `cluster-mpi` | 3.7 of 4 | 65, 93 | 429 | 15 | No verdict: it was stopped to free memory |
| 7126 | d6be74a9 | `cluster` | 4 | 64, 72 | 650 | 45 | None |
| 7127 | d6be74a9 | `folder` | 4 | 81, 63 | 694 | 93 | None |
| 7128 | d6be74a9 | `servers`, with power | 4 | 86, 71 | 1,126 | 37 | None |
| 7129 | d6be74a9 | `rivals` | 3 | 64, 65 | 911 | 27 | P6: 1, the checker's |
| 7130 | d6be74a9 | The campaign: `spill` | 4 | 72, 73 | 527 | 14 | `unreached`: 1 |
| 7131 | d6be74a9 | `pair` | 3 | 63, 90 | 501 | 22 | None |
| 7132 | d6be74a9 | `standins`, with more requests | 3 | 71, 62 | 889 | 66 | None |
| 7133 | d6be74a9 | The campaign: `slurm`, `cluster-mpi` | 3.5 | 78, 81 | 824 | 24 | `unreached`: 1 |
| 7134 | d6be74a9 | The campaign: `mpi`, `local` | 2.5 | 81, 38 | 827 | 33 | `unreached`: 2 |
| 7135 | d6be74a9 | The campaign: `cluster` | 2.5 | 73, 32 | 392 | 12 | None |

- **Seed 7122.** The analyst lists the bucket with obstore itself, in `writes.objects_beside`. That met "Slow Down", gave up after 2 s, and ended the driver. None of the library's code was in the traceback.
- **Seed 7129.** The worker that "lived for 180.7 s more" is recorded as gone within 0.1 s of its kill. After its machine had restarted, another worker of that driver got the same process number, and `workers_stop` keeps only the last end for each number. The rule was left as it is.
  5343f089 has since changed it to take the first end after the worker was seen. A second reader ran both rules on six forged records: the old one was wrong both ways, as it also excused a worker that never ended if an earlier one had its number, and the new one finds that and the late ends that the old one found.
  It would miss one only if the nemesis noted the earlier worker's end after it had seen the later one, for which it would have to fall behind the record for a whole restart.
- **The `unreached`.** `release` was never drawn in seeds 7102 and 7123, nor `main_job` in 7107, nor `redistribution` in 7130. The three writes of seeds 7133 and 7134 were each drawn once, and met a failed mesh or Ctrl-C.
- Checked as they are, the records of seeds 7110 and 7125 give `never_hangs` for the three calls that were open in each, `complete` for each lane, and one `written` for a write among those calls. They had no audit.
- Of the 65 cases that are marked as known bugs at d6be74a9, 63 still fail, so the promises that they touch are still broken. The two that pass are those of expired snapshots and of a link that is set back, which that commit fixed.

**P45 is still broken, within a quarter of a second.** A save that had to wait for its workers replaced one that began 0.1 s later, and had returned, in 5 of 5 plays, as at 212931b. With a gap of 1 s, or with no wait, it did so in none of 5.
[The fix](bugs/waiting-save-lost-its-place.md) names that window as a cost, but saving.md does not. The last check's script gave the later save in 10 of its 12 plays at d6be74a9; the other two have a gap of 0.2 s.
At 4418e2c0, under a load of about 120, it gave the later save in five plays, no verdict in two, and was then stopped. In those two a wait of 45 s ran out, and the cause was not found, as the script kept no evidence. Neither recurred.

This record says nothing of the promises for which the last check had no evidence, nor of commits after d6be74a9.

### Another reading of 33a53fc5

c11782bf changes only this journal. The change to `check.py` is **at least as strict**: its excuse is the old one with one more condition. In 216 forged records it reported all that the old rule did, and the new plant is missed by the old rule and caught by the new.

**But it is no stricter on a real record.** The nemesis always records `apart` inside `second_store`, which has `is_many`. So the `NotSavedError` that is no longer skipped is excused further down, as a `StoreError` while many machines are out.
The plant leaves that outer fault out; with it, the forged violation passes. That seed 7002 passed the narrower rule therefore shows nothing.

## At f096641, after the last change to the library

Another model that wrote none of the fixes ran these side by side, once each, for six minutes. **None reported a violation.** A first launch named a lane that does not exist, and ran nothing.

| Seed | World or lanes | Calls | Faults |
|---|---|---|---|
| 7201 | `standins` | 2,045 | 138 |
| 7201 | `folder` | 2,165 | 135 |
| 7201 | `bucket` | 843 | 82 |
| 7202 | The campaign: `local`, `local`, `files` | 1,884 | 44 |
| 7202 | The campaign: `cluster` | 845 | 11 |

Slurm, MPI, spill, `pair` and `rivals` were last run at d6be74a9. Probes of the last commit's three changes found [a wrong answer that is left](bugs/option-taken-for-a-note.md),
[a function that now raises](bugs/note-of-a-load-is-sent.md), and [an import that still fails](bugs/enable-after-dask-alone.md).

## The check at e7555b1

It was made by a model that wrote none of the library, with the harness unchanged. Two runs at a time shared five cores with the further checks below and with trials of the operator's tools.
There were no burners, and no seed was repeated. Every world and every kind of lane was run.

| Seed | World, or lanes | Minutes | Load | Drivers | Calls | Faults | Violations |
|---|---|---|---|---|---|---|---|
| 8001 | `cluster` | 5 | 1, 55 | `recover`, `tight`, `analyst` | 563 | 45 | None |
| 8002 | `folder` | 5 | 1, 52 | `raise`, both analysts | 957 | 111 | None |
| 8003 | `servers` | 5 | 55, 70 | `raise`, `recover`, the analyst that recovers | 851 | 66 | P20: 1, the harness's |
| 8004 | The campaign: `spill` | 5 | 52, 77 | Three | 464 | 11 | `unreached`: 1 |
| 8005 | `bucket` | 5 | 70, 66 | `recover`, both analysts | 556 | 77 | None |
| 8006 | The campaign: `files` | 5 | 77, 55 | Two | 470 | 19 | `unreached`: 6 |
| 8007 | `slurm` | 4 | 66, 54 | `recover`, the analyst that recovers | 447 | 28 | None |
| 8008 | The campaign: `mpi`, `s3` | 5 | 55, 53 | Two in each | 885 | 38 | None |
| 8009 | `rivals` | 3 | 54, 60 | `raise`, `recover` | 786 | 26 | None |
| 8010 | The campaign: `slurm` | 5 | 53, 50 | Two | 644 | 18 | None |
| 8011 | `pair` | 3 | 60, 51 | `raise`, `tight` | 590 | 25 | None |
| 8012 | The campaign: `cluster-mpi` | 4 | 50, 43 | Two | 447 | 14 | `unreached`: 2 |
| 8013 | `standins` | 4 | 51, 41 | `raise`, `tight`, `analyst` | 1,239 | 84 | None |
| 8014 | The campaign: `local` | 4 | 43, 32 | Two | 614 | 18 | `unreached`: 1 |
| 8015 | `cluster` | 4 | 41, 32 | `raise`, the analyst that recovers | 415 | 57 | P6: 1, the checker's |
| 8016 | The campaign: `cluster` | 3 | 38, 34 | Two | 357 | 12 | `unreached`: 3 |
| 8017 | The campaign: `slurm`, with only an intruder and killed workers | 3 | 38, 35 | Two | 627 | 18 | `unreached`: 1 |

- **Seed 8003.** At the end of `replace_voter` the nemesis sends every driver SIGTERM. One had been started 0.24 s before, had made no call and had no handler yet, and so ended with status -15.
- **Seed 8015** is as seed 7129. The worker that "lived for 165.4 s more" is recorded as gone within a millisecond of its kill. After a reboot, another worker of that driver got the same process number. The rule was left as it is.
- **The `unreached`.** Never drawn were `redistribution` in seed 8004; that, `main_job`, `update` and `cancel` in 8006; and `main_job` and `release` in 8012. In 8006 the one `release` met a paused machine,
  and the one overwrite with a sound source and room met Ctrl-C. `statistic` was never drawn in 8016. The other four, of seeds 8014, 8016 and 8017, were each drawn once and met Ctrl-C.
- In `pair`, 25 saves were acknowledged and 82 refused, while voters were replaced five times.

### Promises that had no evidence

These ran by scripts that are not in the repository. One driver, which recovers by itself, records each answer beside NumPy's or the documents'. A checker compares them, and excuses no error.
Its requests are for P62, P65, P79 to P82, P101 and P103 to P105, with saves, pinned loads and releases. Workers are killed, paused for 3 s and sent SIGUSR1 or SIGUSR2, and servers are restarted.
For P24, a preloaded library makes the clock of the driver, of one server or operator, or of all jump by an hour or ten days, either way. The kernel still dates files by the true clock.

| Seed | Store | Minutes | Requests | Faults, and those of the clock | Violations |
|---|---|---|---|---|---|
| 8020 | Three servers | 3 | 52 | 19, 6 | 5, all the script's |
| 8021 | Three servers | 7 | 286 | 46, 12 | None |
| 8023 | Three servers | 7 | 273 | 48, 12 | None |
| 8025 | A folder, with `repair` beside it | 5 | 455 | 33, 11 | None |

In seed 8020 the script expected another name for the class of arrays, four times, and once took a sum of few columns for a partial. It was mended, and that seed was not run again. Seed 8022 was not used.
The checker found a wrong answer that was planted in the record of seed 8021.

Seed 8024 had nine servers of two drives each, so that two did not vote, and two people with certificates. In seven minutes an operator emptied a disk four times, restored one from an older copy four times,
took away a drive three times and replaced a machine twice, with `repair` and `verify` after each. All 547 saves, loads, reads of pinned versions and releases were right, and none was refused.

Each of these was tried once, with only the fault that it names, and held:

| Promise | What was seen |
|---|---|
| P35 | A cluster refused a driver of 212931b, and named both versions |
| P59 | On shards of 32 MiB, by `VmHWM`, six operations added at most 0.08 shards to their results. A product took 1.85 with its result |
| P61 | One program under seven limits from 2 to 64 MiB, with spill and without, never failed under a larger limit than one that it had met |
| P88, P89, P100 | On `skerry up`, `queue_timeout` ended a wait, all 22 listeners kept within their ports, the data folders were closed, and none of 25 processes outlived SIGTERM |
| P90, P96 | Each kind of folder kept its kind. Another's name was neither replaced nor removed, and a group's folder stayed the group's under the umask 077 |
| P94 | An array that raised while every server was paused, or killed, was right once they were back |
| P98 | A job that SIGUSR1 stopped twice, with uneven cuts, ended with the bits of one that never stopped. That was without Slurm |
| P102 | After 1.1 GiB of `asarray` the driver had grown by 258 MiB, and the mesh recovered. Four dropped arrays freed four shards |

P97 is not settled. Beside a person with 1,100 links and 50 callers on each server, another's save and load were right, but took 8.5 to 13.9 s against 1.0. All shared five busy cores, and own-disks.md leaves processors out.

### Promises that the operator's tools showed to be broken

Each was shown at least twice on unchanged programs, and passed with its trigger left out. None was a known issue.

| Promise | What happened | At 212931b |
|---|---|---|
| P4, P5 | A server goes on using a further drive that it remembers, though that is now another store's, and its repair deletes that store's saves | The same |
| P4 | While a driver's account cannot be looked up, it works under its number. A cluster says that nothing is saved, and its saves are hidden afterwards | The same |
| P4, P20 | While the secret's folder is away, a load from a cluster raises a bare `FileNotFoundError`, so a job begins again | The same |
| P4, P50, P85 | A save that waits, and then fails, wipes a damaged record in a folder. The store then says that nothing is saved, and repair deletes the chunks | Sound |
| P6 | While DNS is silent, a save to six `disks://` hosts told of a dead worker after 58 s | Sound |
| P5, P49 | Servers that are rolled back do not repair an unevenly cut save, and their `verify` exits with 0, so replacing disks in turn loses it | Does not arise |
| P5 | After a purge of old files, a server with two drives refuses to start, or without the second calls a new save lost | Fails earlier, for its roster |
| P49 | A record that gives `EIO` is never repaired, and once another disk is replaced nobody can save | The same |
| P47 | While two machines are added, a job that names only servers with the old list can neither load nor save | The same |
| P50 | `verify` exits with 0 for a `file://` store that has gone, and for a lost save that is only shared with whoever runs it, even with `--secret-file` | The same |
| P52 | Once `run/a` has been removed, a save called `run` gets no link | The same |
| saving.md | `rm` fails on a file system that has run out of inodes | The same |

These held: saves of 212931b of many dtypes, shapes and names; a rolling upgrade and rollback of servers under old and new drivers, with emptied disks; the same of a whole cluster;
copies of a store by `cp` and `tar`, and a read-only one; and a released mesh whose checkpoints were removed, and whose three disks were then replaced in turn.

### What this record says nothing of

- **No evidence:** P11 at its size. **Not settled:** P97.
- **Only a part:** P35 for versions of Skerry, and not processors; P65 for an exception that would run code if it were unpickled; P82 without the choice of the cheapest plan; P88 without its fairness; P89 without a Ray cluster of one's own;
  P98 without a real requeueing; P101 without `skerry explain`; P102 without the count of calls; P103 for flox and xrft; P104 for five functions.
- Power was not cut. The cases that are marked as known bugs were not run again, and the promises that they touch must be taken to be still broken.

## The check at 77776d9e

It was made by a model that wrote none of the library, with the harness unchanged. Two runs at a time shared six cores with the further checks below.
There were no burners, and no seed was repeated. Every world was run with all five drivers, and so was every kind of lane with its usual ones. Each had four minutes of faults.

| Seed | World, or lanes | Calls | Faults | Violations |
|---|---|---|---|---|
| 9001 | `cluster` | 899 | 72 | None |
| 9002 | `servers` | 1,043 | 82 | None |
| 9003 | `pair` | 846 | 62 | None |
| 9004 | `rivals` | 876 | 56 | None |
| 9005 | `standins`, `folder` | 527, 537 | 52, 40 | None |
| 9006 | `bucket` | 700 | 70 | None |
| 9007 | `slurm` | 1,298 | 31 | None |
| 9011 | The campaign: `cluster` | 487 | 9 | `unreached`: 1 |
| 9012 | The campaign: `local`, `s3` | 665 | 18 | `unreached`: 1 |
| 9013 | The campaign: `files`, `spill` | 783 | 16 | `unreached`: 2 |
| 9014 | The campaign: `slurm` | 534 | 14 | `unreached`: 2 |
| 9015 | The campaign: `cluster-mpi` | 385 | 7 | `unreached`: 2 |
| 9016 | The campaign: `mpi` | 417 | 9 | None |

**The `unreached`.** Never drawn were `redistribution` in seed 9011, `main_job` and `release` in 9013, and `release` in 9015. The other four were writes that were each drawn once.
That of seed 9012 lost its driver, the two of 9014 met Ctrl-C, and that of 9015 lost a worker.

### Power cuts and the operator's work

These ran by scripts that are not in the repository. Two or three drivers save, load and remove seven names, and a checker looks for a load that is wrong or out of date.
Each drive is an ext4 image. A *cut* shuts it down without writing its journal, so what was not synced is lost. Each server has two drives, and its drivers have a person's certificate.
Servers are cut singly and all at once, paused, emptied, restored from an older copy or moved to another folder. They also lose a drive, or all lose their rosters. `repair` and `verify` follow each loss.

| Seed | Store | Minutes | Calls | Faults, and cuts among them | Violations |
|---|---|---|---|---|---|
| 9021 | Three servers | 6 | 720 | 29, 9 | 92, all the script's |
| 9022 | Three servers, which begin at 212931b and move among that, e7555b1 and this commit. One driver is of 212931b | 7 | 749 | 25, 6 | None |
| 9023 | A folder | 3 | 759 | 14, 14 | None |
| 9024 | Four servers | 6 | 630 | 14, 4 | None |
| 9025 | Three stand-in disks, which were seldom up for long | 3 | 65 | 15, 15 | None |
| 9026 | Two servers | 5 | 827 | 21, 5 | None |

In seed 9021 the script looked for `NotSavedError` under a wrong name, and dropped the tools' exit status. It was mended, and that seed was not run again. The checker found an old version that was planted in the record of seed 9022.

### Promises that were shown to be broken

Each was shown at least twice on unchanged programs, and passed with its trigger left out. None was a known issue, and 212931b has them all.

| Promise | What happened |
|---|---|
| P4, P92 | One of two voters crashed while a third was being taken in. The other two went on saving. When only the first could be reached, a load gave an old version, or said that nothing is saved |
| P4 | While every server had lost its roster, a person with whom a save was shared, and who had none of their own, was told that nothing is saved |
| P4 | xarray's `to_zarr(mode="w")`, given the folder of the mesh's own store, deleted every save in it |
| P4, P5 | A store that was given as `Path("s3://…")`, `Path("disks://…")` or `file://localhost/…` was made in the working folder |

All 74 cases that are marked as known bugs were run, and failed as expected. So the promises that they touch are still broken.

### What this record says nothing of

P11 at its size, and P97. The promises that only the further checks at e7555b1 reached were not tried again, nor was an upgrade of a whole cluster of nodes.

## The check at 03a4160c

It was made by a model that wrote none of the library, with the harness unchanged. All eight worlds, with all five drivers, and four lanes began at once on 18 cores, beside the scripts below.
The other four lanes followed those. The machine's load passed 200. There were no burners, and no seed was repeated. The worlds had six minutes of faults, and the lanes four.

| Seed | Worlds, or lanes | Calls | Faults | Violations |
|---|---|---|---|---|
| 9101 | `cluster`, `servers` | 517, 1,063 | 48, 90 | None |
| 9102 | `pair`, `rivals` | 1,019, 1,171 | 88, 70 | None |
| 9103 | `standins`, `folder` | 811, 1,037 | 98, 84 | None |
| 9104 | `bucket`, `slurm` | 474, 951 | 63, 34 | None |
| 9111 | The campaign: `cluster`, `local` | 257 | 2 | `never_hangs`: 2, `unreached`: 2 |
| 9112 | The campaign: `s3`, `files` | 573 | 10 | None |
| 9113 | The campaign: `cluster-mpi`, `spill` | 1,326 | 33 | None |
| 9114 | The campaign: `slurm`, `mpi` | 1,600 | 19 | None |
| 9115 | The campaign: `cluster`, `local` | 1,408 | 37 | `unreached`: 1 |
| 9116 | The campaign: `local`, with `--only old_disk`, for 2.5 minutes | 487 | 9 | `unreached`: 3 |

- **Seed 9111 failed, and we put that down to too few cores.** Each lane waited 120 s for every driver to load a saved array. The last loads ended 15 s and 9 s late. Every call ended, the longest after 86 s.
  In `cluster` the meshes were open only 76 to 90 s into the wait, before any fault. In `local`, after `old_disk`, the three recoveries took 48 to 59 s and ended within 2 s of one another. What they waited for was not seen.
- **Seeds 9115 and 9116 were added for that reason,** once most worlds had ended. The first 17 recoveries of seed 9116 took 3 to 13 s.
- **The `unreached`.** Never drawn were `release` and `update` in seed 9111, and `main_job` and `statistic` in 9116. The other two were writes that were each drawn once. That of seed 9115 met Ctrl-C, and that of 9116 lost its mesh.
- In `pair` only 25 saves were acknowledged. Most others were refused, as one of its two servers was being replaced for most of the run.

### The list

None of the 68 rows of the first list has been dropped or reworded, and no sentence of the 37 further rows has ever changed. The note on P6 now says that one of its exceptions is mostly fixed.
The README's five promises are those of 212931b. It now adds that some are still broken. memory.md names more exceptions than it did, such as short rows and small shards among hundreds of workers, but the rows still bind.

### The scripts that first showed the latest bugs

All 16 were run again. Two stopped at a refusal that is new, and were then run with it caught. One ran out of time only in its comparison with 212931b. Thirteen no longer show their bug. These three do:

| What still happens | Where it is recorded |
|---|---|
| A very long window that is written over its own array is refused late, and the array cannot be read. That script's three writes with `spill=False` are now refused on their line, and keep the array | [A known issue](bugs/write-refused-late.md) |
| `x[i, j, k] = values` adds 1.07 shards, and is refused on a spilled array | [A known issue](bugs/points-take-a-table.md) |
| With flox, a grouped `any` of NaN is True, where NumPy's arrays give False. That differs from P41 | [It was left on purpose](testers.md), and has no expected failure and no line in the README |

### The refusal of a salvage

Four stores lost rosters after a driver had been killed in a save: three servers with one abandoned save, and five with three, of a saved, a new and a removed name. Each size lost all its rosters once, and all but one once.
Each `repair` was refused, and named one folder. Once every folder that it named had been deleted, it succeeded. Every name then had its last acknowledged value, the removed one stayed removed, and a new save and `verify` passed.
It names one folder at a time, so three abandoned saves took four repairs.

With only former voters' records, or with a record from too old a backup, the repair is now refused and deletes nothing. A store that was given a blank fourth server after losing every roster was refused for that, and we did not recover it.

No new bug was found. This check did not cut power, run the cases that are marked as known bugs, or try P11 at its size or P97.

## The checks of format 2, declared imports and the sandbox

A model ran these. It wrote none of the library, and no person has reviewed them. No seed was repeated. Worlds had all five drivers and one burner, unless a note says otherwise.
*Upgraded* means that 1df7273 made the first saves, in format 1. *Longest to an error* is from a fault until the driver was told, or in the campaign the slowest error if that is longer.
*Queued* is the mean wait for a core, and then that of the worst two seconds. It counts only each process's first thread.

### While the changes were being read

Each run had its own cores, though two short scripts and the planted runs shared some for a while. Other work ran on the computer's other cores.

| Seed | Commit | World, or lanes | Minutes | Calls | Faults | Longest to an error, s | Cores | Queued, ms | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 10101 | bbb77f7a | `folder` | 3 | 478 | 42 | 15.8 | 2 | Not recorded | None |
| 10102 | bbb77f7a | `standins` | 3 | 319 | 36 | 2.0 | 2 | Not recorded | P20: 1 |
| 10103 | bbb77f7a | `bucket` | 3 | 377 | 36 | 6.6 | 2 | Not recorded | P20: 1 |
| 10104 | 010f4569 | `cluster`, upgraded | 3 | 531 | 37 | 16.1 | 4 | 1.9, 8.2 | None |
| 10105 | 010f4569 | `servers`, upgraded | 2.5 | 444 | 28 | 15.2 | 2 | 7.3, 20.7 | P14: 4 |
| 10106 | 986d9d6d | `rivals` | 2 | 494 | 36 | 1.9 | 4 | 1.5, 3.9 | None |
| 10107 | 986d9d6d | `pair`, upgraded | 2.5 | 309 | 25 | 15.6 | 2 | 11.1, 29.4 | None |
| 10108 | 986d9d6d | `slurm` | 3 | 440 | 19 | 15.8 | 2 | 4.0, 10.0 | P7: 1 |
| 10109 | 986d9d6d | `servers`, upgraded | 3 | 684 | 55 | 15.9 | 2 | 5.6, 16.1 | None |
| 10110 | 986d9d6d | `bucket`, upgraded | 3 | 330 | 31 | 8.8 | 2 | 4.4, 27.5 | None |
| 10111 | bbb77f7a | The campaign: `local` | 3 | 477 | 12 | 7.8 | 2 | Not recorded | None |
| 10112 | a89dbb46 | The campaign: `s3`, upgraded | 3 | 297 | 8 | 22.6 | 2 | 1.2, 8.9 | `unreached`: 3 |
| 10113 | b21b6639 | The campaign: `files`, upgraded | 3 | 499 | 8 | 0.9 | 2 | 2.4, 23.9 | `unreached`: 3 |
| 10114 | 986d9d6d | The campaign: `spill` | 3 | 458 | 10 | 16.5 | 2 | 3.0, 25.5 | `unreached`: 1 |
| 10115 | 986d9d6d | The campaign: `mpi` | 3 | 465 | 10 | 18.7 | 2 | 1.4, 24.9 | None |
| 10116 | 986d9d6d | The campaign: `cluster` | 3 | 580 | 12 | 19.8 | 4 | 0.5, 1.7 | None |
| 10117 | 986d9d6d | The campaign: `slurm` | 3 | 530 | 6 | 17.2 | 4 | 0.5, 3.8 | `unreached`: 1 |
| 10118 | 986d9d6d | The campaign: `cluster-mpi` | 2.5 | 556 | 10 | 16.9 | 4 | 0.3, 2.4 | None |
| 10120 | 986d9d6d | `standins`, upgraded | 3 | 659 | 51 | 15.7 | 2 | 10.3, 44.6 | None |
| 10121 | 1df72730 | `slurm` | 0.01 | 5 | 1 | 0.0 | 2 | Not recorded | None |
| 10122 | 986d9d6d | `slurm` | 0.01 | 5 | 2 | 0.0 | 2 | 0.2, 1.5 | P34: 1, P7: 1 |
| 10123 | 986d9d6d | `folder`, upgraded | 3.5 | 695 | 49 | 1.0 | 2 | 8.8, 29.1 | None |
| 10124 | 986d9d6d | `bucket` | 2.5 | 191 | 11 | 0.5 | 2 | 3.8, 10.6 | None |
| 10125 | 79f9b66d | `slurm` | 0.01 | 4 | 2 | 0.1 | 2 | 0.2, 1.9 | P7: 1 |
| 10126 | eedc3d15 | `slurm` | 0.01 | 5 | 1 | 0.0 | 2 | 0.0, 0.3 | None |

- **Seed 10108 found a new bug: the audit kept a job from ending (P7, P34).** A step of 52 s, in Slurm jobs that last about 90 s, was killed as hung after 300 s. The script computed one block again, which took 52 s more, so the job ran out of time.
  Each recovery replayed the step and audited it again. Four runs then played only that episode, with one driver and no burner. It passed before the audit (10121), and failed twice with it (10122, 10125).
  It passed (10126) once 901a15c9 had made `"auto"` leave out blocks of over 20 s. A shorter step that needs over half of its job's time was not tried, nor was `audit="all"`.
  Below 20 s the cost remains. At 9d1d595c a function of 8 s that was persisted and then read took 24.1 s, against 8.1 with `audit=0`.
- **Seed 10102.** An explained job cleared its target, which lay outside the sandbox's overlays, and the error was not one of Skerry's. We first moved the job into its files' folder, in 986d9d6d, so the runs at that commit did not meet this.
  That was the wrong end to change. The library now refuses such a write by name, and the job is back where it was.
- **Seed 10103.** `skerry explain` could not reach S3, as its page now says. The job is now given the network. The same record showed a bug that the rules let pass as a refusal:
  `sk.explain` raised `ValueError` for a store that the script made with obstore, even with `network=True`. Commit 803816d5 is its fix. Seed 10124 played only dry writes and the new episodes, with the two analysts.
- **Seed 10105** played five episodes, under faults of disks. Its violations were a new episode's mistake. It changed a function's file, killed a worker, and demanded a recovery that P28 lets be refused.
  The episode now demands the old values or that refusal. Note that the whole recovery is refused, and not only that result.
- **The `unreached`.** Never drawn were `release` in seeds 10112, 10113 and 10117, `redistribution` in 10113 and 10114, and `update` in 10113. Two writes of seed 10112 were each drawn once: one lost its mesh, and one was cancelled.
- In `pair`, 36 saves were refused while its servers were being replaced.

### What changed in the checks

- Blank machines may no longer say that nothing is saved, nor take a save, and `rivals` now removes names too. A persisted array may not need its file after a fault either.
- Manifests are damaged and deleted, in both checks. Three episodes are new: a package's setting, a function whose file changes, and a source that is replaced.
- Each lane and world has its own cores. Seed 9111's slow recoveries had come back when a lane was starved, so the wait for a core is now recorded.
- `--upgrade-from` runs an earlier release first. The stores that the unit tests keep would have needed no second checkout, but they have other machines' names, and arrays that the drivers do not know.

### Planted faults

Two copies of a89dbb46 were broken. In *plantA* a manifest goes to one disk only, and `verify` does not say so. In *plantB* repair passes over format 1, and calls it whole.
The histories had one driver and the lanes two, and each met only `lost_manifests`, `lose_manifests` or `empty_disk` among faults of machines. The first four shared two cores.

| Seed | Commit | World, or lanes | Minutes | Calls | Faults | Longest to an error, s | Cores | Queued, ms | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 10191 | plantA | `standins`, upgraded | 0.6 | 133 | 6 | 0.0 | 2 | 6.4, 104.4 | P47: 58, P49: 3, P5: 24, P50: 57 |
| 10192 | plantB | `standins`, upgraded | 0.6 | 121 | 6 | 0.7 | 2 | 9.0, 85.8 | P47: 54, P5: 23 |
| 10193 | plantA | The campaign: `local`, upgraded | 1 | 103 | 0 | 0.7 | 2 | 10.6, 56.9 | `unreached`: 11 |
| 10194 | plantB | The campaign: `local`, upgraded | 1 | 76 | 1 | 0.8 | 2 | 13.4, 67.4 | `unreached`: 9 |
| 10195 | plantA | The campaign: `local`, upgraded | 2 | 279 | 1 | 0.9 | 1 | 4.4, 27.2 | `saved`: 21, `never_hangs`: 1, `unreached`: 8 |
| 10196 | plantB | The campaign: `local`, upgraded | 2 | 268 | 4 | 3.6 | 1 | 7.5, 32.2 | `no_false_alarm`: 7, `unreached`: 1 |

All 59 violations that `plant.py` forged in the record of seed 10109 were found too.
The history caught both. **The campaign's first two runs caught neither:** in seed 10193 the fault twice chose a disk with no manifest, and seed 10194 had time to empty only one disk. With two minutes each, it caught both.

### After the readers' fixes

The library is that of 29981ace throughout. All eight worlds and five lanes began at once, each on its own cores. The whole computer's load passed 100, and we did not see how much of that was other work.

| Seed | Commit | World, or lanes | Minutes | Calls | Faults | Longest to an error, s | Cores | Queued, ms | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 10201 | eedc3d15 | `cluster`, upgraded | 3.5 | 533 | 40 | 19.7 | 4 | 1.9, 6.2 | None |
| 10201 | eedc3d15 | `servers`, upgraded | 3.5 | 556 | 47 | 1.1 | 2 | 7.2, 19.1 | None |
| 10201 | eedc3d15 | `standins`, upgraded | 3.5 | 697 | 44 | 15.3 | 2 | 11.1, 45.5 | None |
| 10201 | eedc3d15 | `folder`, upgraded | 3.5 | 533 | 31 | 16.0 | 2 | 9.0, 28.0 | None |
| 10201 | eedc3d15 | `pair`, upgraded | 3.5 | 692 | 48 | 1.1 | 2 | 8.3, 22.2 | P20: 1 |
| 10201 | eedc3d15 | `slurm`, upgraded | 3.5 | 525 | 15 | 15.7 | 2 | 4.7, 12.4 | P34: 1 |
| 10201 | eedc3d15 | `bucket`, upgraded | 3.5 | 378 | 43 | 2.6 | 2 | 5.3, 28.8 | None |
| 10201 | eedc3d15 | `rivals`, upgraded | 3.5 | 750 | 59 | 0.8 | 4 | 1.7, 3.7 | P20: 1 |
| 10202 | 88550760 | `folder` | 1.5 | 312 | 8 | 0.0 | 2 | 4.2, 14.5 | None |
| 10202 | 88550760 | `pair` | 1.5 | 242 | 14 | 0.1 | 2 | 4.0, 9.1 | None |
| 10211 | eedc3d15 | The campaign: `cluster`, `local`, `s3`, `files`, `spill`, upgraded | 2.75 | 1,724 | 41 | 20.8 | 4, 2, 2, 2, 2 | 0.5, 1.9; 2.8, 22.0; 1.8, 12.2; 2.8, 17.6; 3.9, 15.8 | `never_hangs`: 3, `complete`: 2 |
| 10212 | eedc3d15 | The campaign: `slurm`, `cluster-mpi`, `mpi`, `local` | 2.5 | 2,064 | 42 | 19.7 | 4, 4, 2, 2 | 0.4, 3.5; 0.3, 2.5; 1.3, 24.2; 2.4, 16.9 | `saved`: 1 |
| 10213 | 88550760 | The campaign: `files`, `spill`, upgraded | 1.75 | 605 | 17 | 16.8 | 2, 2 | 2.3, 12.7; 3.4, 27.9 | `unreached`: 5 |

- **`slurm` broke P34, and that is open.** A driver that does not recover was suspended in a save, for 54 s, which passed its job's time limit. That fault lasts as long as a `repair`, and four of those took 44 to 67 s beside the busy drivers.
  Nothing was checkpointed, and the save raised `MeshError`. `recover()` then worked.
  Neither P21 nor P34 excepts that, so the rule stays. We did not try it at 1df7273.
- **Seed 10212 found something new (P50, P110).** In its `slurm` lane, after a repair and with no fault in force, `verify` said "AT RISK: too few machines have its manifest".
  A driver saved over that name meanwhile, and every load was right. Probably `manifest_risk` counted the copies of the version that had just been replaced. We did not repeat it, or rule out a new save with too few copies.
  That order of events has since given the same words in `test_a_manifest_that_goes_with_its_version_raises_no_alarm`, and `verify` now goes on to the new version.
- **`rivals`** kept only the last 600 characters of an explanation's error, which lacked its name. The same kind of job, run by hand, gave `PlanError`. The whole text is now recorded.
- **`pair`** sent SIGTERM to a driver that was 0.3 s old, and had no handler yet. It now waits for a driver's first call. Seed 10202 has both changes, with three drivers and only dry writes for episodes.
- **Seed 10211's reports are all ours.** We killed its `files` and `spill` lanes after two minutes, as the runs together had passed the memory set aside for them. Their last calls never ended, so they count as hangs.
  Its other three lanes had none. Seed 10213 replaces those two. Its five `unreached` were never drawn.

These runs are short. They did not cut power, run the cases that are marked as known bugs, or try P11 at its size. Of P106 to P122, those whose row names only tests were not checked from outside.

## The checks of sharded saves, hidden halos and forwarding

A model ran these, and no person has reviewed them. It wrote none of the library but the one fix below, which another read. No seed was repeated.
The columns are as above. Other work kept the computer's load near 70. Small tests, and the planted runs, sometimes shared these cores.

| Seed | Commit | World, or lanes | Minutes | Calls | Faults | Longest to an error, s | Cores | Queued, ms | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 11101 | 4f97bdd1 | `cluster`, upgraded | 3 | 705 | 52 | 18.2 | 4 | 2.0, 7.5 | None |
| 11101 | 4f97bdd1 | `standins`, upgraded | 3 | 442 | 42 | 17.3 | 2 | 9.8, 50.8 | None |
| 11102 | f7f5a89e | `servers`, upgraded | 2.5 | 536 | 62 | 15.1 | 2 | 4.9, 15.4 | **P47: 1** |
| 11102 | f7f5a89e | `crowd`, upgraded | 2.5 | 198 | 29 | 1.1 | 2 | 19.9, 177.4 | None |
| 11103 | 2480c898 | `bucket`, upgraded | 3 | 348 | 32 | 1.3 | 2 | 4.1, 25.5 | None |
| 11104 | c5aef484 | `cluster`; three drivers, the two new episodes | 3 | 541 | 52 | 19.4 | 4 | 0.7, 3.5 | None |
| 11105 | 36561a93 | `crowd` | 2 | 113 | 26 | 2.3 | 2 | 27.7, 216.7 | None |
| 11106 | 36561a93 | `servers`, upgraded; three drivers, four kinds of fault | 2.5 | 579 | 29 | 0.5 | 2 | 2.7, 10.1 | None |
| 11107 | 36561a93 | `slurm` | 2 | 586 | 14 | 15.5 | 2 | 2.8, 7.7 | **P34: 1** |
| 11108 | abbb0e40 | `cluster`, upgraded | 2 | 517 | 45 | 16.8 | 4 | 1.7, 6.9 | None |
| 11121 | abbb0e40 | `slurm`; one episode, no burner | 0.01 | 3 | 0 | | 1 | 0.5, 0.9 | None |
| 11122 | deade01c | The same | 0.01 | 3 | 0 | | 1 | 0.7, 1.5 | None |
| 11111 | 4f97bdd1 | The campaign: `local`, `mpi`, upgraded | 3 | 0 | 0 | | 2, 2 | | It did not start |
| 11112 | 4f97bdd1 | The same, with that mended | 3 | 1,232 | 30 | 17.1 | 2, 2 | 1.8, 12.0; 1.1, 19.6 | `unreached`: 1 |
| 11113 | f7f5a89e | The campaign: `mpi` | 2.5 | 456 | 10 | 18.5 | 2 | 0.9, 16.6 | `unreached`: 1 |
| 11114 | c5aef484 | The campaign: `local`, upgraded | 3 | 604 | 17 | 1.9 | 2 | 1.9, 19.6 | None |
| 11115 | 8a691bc4 | The campaign: `cluster` | 3 | 748 | 16 | 15.8 | 4 | 0.3, 1.7 | `unreached`: 1 |
| 11116 | abbb0e40 | The campaign: `mpi` | 2.5 | 402 | 12 | 17.7 | 2 | 0.8, 21.7 | `unreached`: 1 |

- **Seed 11102 found [an old bug](bugs/half-abandoned-save.md).** It is fixed but for a window of one round of messages.
- **Seed 11107 is not explained.** A chain of 95 s of work took 174 s, where the check allows 170. Its answer was right, and no fault struck it. It began on a job that was already out of time, and moved to another job four times.
  A driver beside it that does not recover took 127 s, with two moves. Alone and with no faults it takes 121 s, and took 123 at deade01c (11121, 11122).
  Its mesh had recovered twice, so it planned its checkpoints for an uptime of well under a minute. That is the suspect, but we did not count them. The limit stays.
- **Seed 11111.** The campaign's driver imported the library's insides, which had moved, so 1df7273 could not run it. It now imports those only for a random program.
- **The `unreached`.** Seed 11113 never drew `release`. In each of the others, one kind of write was cut short by Ctrl-C and never finished.

### What changed in the checks

Saves had been of a few MB, which is one file for each worker. No mesh had over six workers.

- A save of 100 MB is several files for each worker, of which some chunks compress and some do not.
- `crowd` has 70 workers and ten disks.
- Stencils are cut short whose halos are hidden, sent early or kept. We counted in the driver that each happens. **Our first array reached none but the last,** though its halos came to 4.6 MB: with five rows a worker they are not thin enough to be joined.
  And nothing was sent early until a formula was stored between two stencils. The campaign has such a job too, so they meet MPI and cut links.
- Three faults in a row make a replay checkpoint.
- `test_syncs.py` reads a save and a repair under `strace`. It lets pass one thing that is not synced: the name of an array's `zarr.json`, on a disk that has none of its files.

### Planted faults

Each was in a copy of f7f5a89e, with one or two drivers, for about a minute, on one or two cores. Runs 11189, 11193 and 11196 were stopped once they had shown their violations.

| Plant | Seed | Calls, faults | Queued, ms | Found |
|---|---|---|---|---|
| A worker's later files get one copy | 11191 | 215, 12 | 1.3, 9.1 | Nothing. The plant was wrong, and never acted |
| The same, with one of the save's own checks off | 11195 | 160, 10 | 3.6, 11.3 | Nothing, for the same reason |
| An array's later files get one copy | 11199 | 130, 13 | 5.4, 28.0 | Nothing. Both large saves were cut short |
| The same | 11190 | 391, 13 | 2.0, 12.0 | Nothing. The save counts its files before it commits, and makes any that are missing |
| The same, with that off too | 11189 | 321, 11 | 1.8, 12.6 | P50: 5, as files were lost |
| The last chunk that is not tried for compression is upside down | 11192 | 179, 3 | 2.4, 6.5 | P8: 5 |
| Repair passes over arrays that are not sharded, in an upgraded store | 11193 | 227, 10 | 1.2, 10.4 | P5: 16, P47: 74 |
| A cancelled stage does not finish trading its halo | 11194 | 55, 18 | 2.1, 7.0 | **Nothing at first.** P15: 2, by a new rule |
| Forwarded parcels of equal size are swapped | 11196 | 59, 5 | 12.9, 62.4 | P1: 2, P8: 1 |
| A replay's checkpoint is taken for the step before | 11197 | 18, 7 | 2.2, 7.0 | **Nothing.** The replays had at most four steps |
| The same, with a larger array and a new mesh | 11198 | 12, 3 | 1.3, 7.0 | P14: 2 |
| A direct write is not synced | | | | `test_syncs.py` |

The cancelled halo deadlocked its workers, which were replaced after 10 s, and every value was then right. The history had no rule against that, and now has `short_steps_stop`.
After 11198 the episode's steps were made a fifth as long, and the plant was not tried again.

### The list

P123 to P129 are new. P19 and P62 keep their sentences, and are marked as weakened. P62 is broken as it is written. These are bytes moved, as shares of the array, in dry runs:

| Move | 1df7273 | f7f5a89e |
|---|---|---|
| An all-to-all of 8 MB or of 512 MB, on 16x32 | 0.998 | 1.906 |
| `(Shard(0), Replicate())` to all replicated, on 4x8 | 24 | 31 |
| The same to `(Shard(1), Replicate())` | 6 | 7.75 |

The brief asks only for the cheapest movement, and gives no measure, so we did not ask for these routes to go. But [the same doubling](bugs/two-hops-send-more.md) was once fixed as a bug.

### Not checked

A real loss of power; a worker with eight streams at once, which takes shards of 512 MiB; a worker's own copy written directly; forwarding in several rounds, or under MPI.
The worlds `folder`, `pair` and `rivals` were not run on the real library, nor the lanes `s3`, `slurm`, `cluster-mpi`, `files` and `spill`.

### Again, after the last fixes

The same checks were run at a62b002b on all 32 cores, by a model that had written some of the library. The history's nine worlds ran together, upgraded from 1df7273, and then the campaign's five lanes that had been left out.

| Seed | World, or lanes | Minutes | Calls | Faults | Longest to an error, s | Queued, ms | Violations |
|---|---|---|---|---|---|---|---|
| 418823 | All nine worlds | 2.5 | 7,583 | 482 | 18.6 | 0.6 to 11.7, and 41.9 at worst | None |
| 986190 | `s3`, `cluster-mpi`, `slurm`, `files`, `spill` | 3 | 4,312 | 84 | 20.3 | 0.8 at most, and 2.8 at worst | None |
| 11107, repeated once | `slurm`, on two cores | 2 | 543 | 11 | 15.7 | 2.8, 7.8 | None |

Work before a planned move now counts towards the uptime, which was the suspect for seed 11107. Its longest call then took 124 s. But its faults fell differently, so that does not show the cause. [It was the audit](bugs/checkpoints-multiplied-audits.md).

## The checks of successors, resuming, racks and heads

A model ran these, and no person has reviewed them. It wrote none of the library. No seed was repeated. The columns are as above.
Two or three runs often shared seven cores, so the queues are longer than one run would make them.

| Seed | Commit | World, or lanes | Minutes | Calls | Faults | Longest to an error, s | Cores | Queued, ms | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 12101 | 96a2bbe0 | `cluster` | 2.5 | 447 | 34 | 20.3 | 4 | 1.6, 7.8 | None |
| 12101 | 96a2bbe0 | `standins` | 2.5 | 535 | 43 | 4.4 | 3 | 4.8, 33.0 | P6: 2 |
| 12102 | 96a2bbe0 | `servers` | 2.5 | 426 | 35 | 15.4 | 2 | 7.2, 22.2 | P6: 6 |
| 12102 | 96a2bbe0 | `slurm` | 2.5 | 345 | 13 | 15.6 | 2 | 4.4, 16.1 | None |
| 12102 | 96a2bbe0 | `folder` | 2.5 | 532 | 43 | 16.2 | 3 | 6.0, 16.3 | P6: 4 |
| 12103 | 96a2bbe0 | `models` | 2.5 | 452 | 77 | 17.4 | 3 | 4.8, 96.6 | None |
| 12103 | 96a2bbe0 | `reruns` | 2.5 | 448 | 37 | 15.3 | 4 | 1.6, 3.6 | P138: 1 |
| 12104 | fbb083e6 | `racks` | 2.5 | 372 | 20 | 2.6 | 2 | 3.6, 23.9 | None |
| 12104 | fbb083e6 | `queue` | 2.5 | 484 | 3 | 0.0 | 5 | 0.6, 2.2 | None |
| 12105 | fbb083e6 | `heads` | 2.5 | 440 | 29 | 15.9 | 4 | 1.2, 4.9 | None |
| 12105 | fbb083e6 | `hall` | 2.5 | 365 | 20 | 1.4 | 3 | 1.7, 23.3 | None |
| 12106 | acb12dc4 | `models` | 3 | 661 | 100 | 16.8 | 2 | 4.2, 17.8 | None |
| 12106 | acb12dc4 | `servers` | 3 | 740 | 28 | 15.3 | 2 | 2.7, 11.6 | None |
| 12107 | 3e4790f7 | `models` | 4 | 383 | 45 | 16.7 | 2 | 1.4, 9.0 | None |
| 12108 | 3e4790f7 | `heads` | 4 | 182 | 29 | 19.8 | 3 | 0.8, 5.2 | P139: 1 |
| 12109 | 666e0b3b | `bucket` | 2.5 | 280 | 19 | 16.2 | 2 | 3.4, 33.1 | None |
| 12109 | 666e0b3b | `crowd` | 2.5 | 194 | 20 | 1.5 | 2 | 28.9, 203.5 | None |
| 12111 | 96a2bbe0 | The campaign: `cluster`, `local` | 3 | 819 | 18 | 7.2 | 4, 3 | 3.1, 10.9; 2.6, 18.0 | `bounded`: 1, `unreached`: 4 |
| 12112 | 96a2bbe0 | The campaign: `mpi`, `files`, `spill` | 3 | 1,265 | 40 | 17.3 | 2, 2, 3 | 4.7, 49.8; 2.6, 16.3; 1.9, 13.8 | None |
| 12113 | fbb083e6 | The campaign: `resume` | 3 | 434 | 8 | 16.4 | 7 | 1.6, 14.3 | `never_hangs`: 1, `unreached`: 3 |
| 12114 | fbb083e6 | The campaign: `cluster` | 3 | 560 | 12 | 1.2 | 4 | 0.5, 1.5 | `bounded`: 1 |
| 12115 | 3e4790f7 | The campaign: `resume` | 4 | 771 | 10 | 0.1 | 2 | 2.2, 13.1 | `never_hangs`: 1, `no_false_alarm`: 1 |
| 12116 | 666e0b3b | The campaign: `resume`, `slurm`, `local` | 4 | 1,969 | 40 | 26.5 | 1, 4, 2 | 7.1, 58.3; 0.4, 2.3; 2.4, 35.5 | None |

Seeds 12101, 12102, 12104, 12109 and 12111 were upgraded from 1df7273. Seeds 12106 to 12108 had only some drivers. We stopped 12110 as it began, since there was a newer commit to check.

### Found in the library

| Seeds | What | Outcome |
|---|---|---|
| 12111, 12114 | **P18.** On a mesh that recovers, a redistribution peaked at 1.50 and 1.52 shards. Each log took up to 8 MiB of new buffers during the move | Fixed in 178aaa08 |
| 12103 | **P138.** [A second mesh took the name of a live job](bugs/name-free-between-commit-and-pin.md) | Fixed |
| 12108 | **P21,** reported under P139. A worker that was stopped for 0.09 s at a time, and kept answering, was said to have been stopped for 15 s. So it is at 1df7273 | Fixed in 4a8d679c |
| 12107, 12108 | Four successors failed because the save that they began from had been replaced. The values were right | Left, and recovery.md says so |
| 12116 | A lost machine is logged only once its successor has started. On a starved core that was after 26.5 s, where 30 are allowed | **Open.** No limit has been passed yet |

### Found in the checks

- **12101 and 12102** reported survivors as workers that had outlived their mesh. Both records pass the rule as it now is.
- **12113** took the compilers of three live agents for strays. Its `unreached`, and those of 12111, are jobs that a short run did not finish once.
- **12115.** Three named jobs' checkpoints filled disks of 160 MB, so saves were refused and repair had no room. That lane's disks now have 1 GB. A user with a small store could meet the same.
- **12182,** a planted run, said that `verify` had passed damaged files. They were a draft's, and nothing was saved.

### What changed in the checks

Restarting everyone, or computing everything again, would have passed both. So each now counts the paths of recovery, and fails if one that it aims at is not reached.
The history has six new worlds. The campaign has three new faults, a job that gathers replicas, and a lane of named meshes. It has no racks and no loans.

Two rules now excuse something. `workers_stop` lets a worker go on if its mesh recovers by itself and lists it beside successors, and neither it nor its machine was struck.
In return, any worker that a mesh drops must end within 30 s. And damage to a draft no longer counts against `verify`.

`memory_comes_back` is new, after [a shard that a save kept](bugs/save-kept-the-shard.md). We did not try it on that bug.

### Planted faults

Each was in a copy of the source, and ran until it showed, or for four and a half minutes.

| Plant | Seed | Calls, faults | Found |
|---|---|---|---|
| Copies ignore racks | 12185 | 168, 14 | P47: 5, P5: 1 |
| `copies=3` makes two | 12186 | 559, 33 | **Nothing.** Finding no file with three holders, the check took two machines of one rack |
| The same, once it aimed at the new save's holders | 12194 | 290, 10 | P5: 1 |
| A suspect is given up at once | 12181 | 200, 22 | P131: 1 |
| The death of a successor is ignored | 12182 | 158, 31 | P6: 5 |
| Eight bytes of a logged message are lost, and nothing is compared | 12184 | 110, 12 | P130: 26 |
| A replaced machine is not dismissed | 12183 | 320, 54 | Nothing. Its workers ended all the same |
| The same, and its agent lingers once it wakes | 12193 | 292, 47 | P132: 1 |
| A resumed key leaves out an operand's elements | 12190 | 150, 8 | P137: 2 |
| A function's file is known by its size | 12191 | 178, 9 | P137: 2 |
| A load's key leaves out its version | 12192 | 91, 5 | P137: 2 |
| A team does not wait until its replica is full | 12187 | 22, 3 | P144: 2 |
| The death of a worker that shares a replica is not reported | 12195 | 252, 51 | Nothing. Its teammates' ends were |
| Nor are theirs | 12196 | 220, 46 | Nothing. The driver saw that no rank made progress, after 21 s |
| Nor does it see that | 12197 | 46, 18 | P6: 1 |
| A node ends its pilots when the head is lost | 12188 | 57, 3 | P139: 1 |
| No loan is recalled | 12189 | 876, 0 | P140: 1 |
| In the campaign: those of the head, the suspect and the team together | 12198 | 267, 5 | `outlives_its_head`: 5, `no_false_alarm`: 1. **Nothing for the team** |

No plant made a woken worker write wrong bytes. So we have shown only that the check sees one that stays.

### A second reading of the tests that changed

We read every removed or altered line under `tests/`, from 709ba897 to f7398aac. Those not named here follow a move or a new name, add assertions, or drop an expected failure.

| Test | Is it as strict? |
|---|---|
| `tests/chaos/lane.py`, which lets survivors go on | Nearly. A struck worker could have passed for a survivor, and now cannot. One that outlasts a later restart gets 31 s from the lane's last look, and not from that restart |
| A function that writes to SQLite, and one that runs its own program | Yes. Each now demands a refusal, and then right values after `persist()`. But both programs were right before, and now raise. The changelog says so |
| A file that a function keeps in `sys` | The test is the same. **We disagreed with its filing** as the one remainder that the design allows, which is a change that the script makes. Here two workers mix a file's versions: with `audit=0` we read 778 and then 1779. The default audit refused it. It is now an open bug of its own |
| `test_blows.py`, with successors off | **It was not:** four tests no longer met the default. All passed with successors on, in 24 cases. Two now run both ways, and another has one machine |
| Its test of a long job's checkpoint, which now passes over one in the first three turns | Yes, for the replay: its assertions are the same. It no longer happens to catch checkpoints that come far too often |
| `test_copies_are_spread_evenly` | **It was not:** its shard had been halved, and the old size failed all five cases. It now has both, within one shard as before |
| A machine below another, or above others | Stricter. It allows no restart |
| A load that looks for a silent head; the store that follows its head | Yes. A mesh now outlives its head, so the first pauses the workers too, and the second demands a recovery exactly if the head had workers |
| A small mesh behind an overdue one | Yes. It may now borrow, and the large one must still start |
| `test_rank_assignment.py` | It follows a new rule, by which a machine that holds chunks keeps its seat longer. The old answer is still demanded without chunks |
| `test_bundling.py` | Its memory bound is the same, and its bytes are still exact. On 64x64 they rose from 1.969 of the array to 1.984, which P62 notes |
| `test_object_stores_through_xarray` | Yes. Only its bucket is new |
| The tests of fsspec's caches, which now lock every opening | No, as that would hide a race in our own reads. A new test watches for that outside the lock |
| Eight of NumPy's FFT tests, newly expected to fail; the most patches allowed, from 73 to 75 | Looser. Neither is a fault test |

### Again, at the end

The library was that of f7398aac. Each world or lane was a run of its own, upgraded from 1df7273 where it can be. Up to two shared each core.

| Seed | Commit | World, or lanes | Minutes | Calls | Faults | Longest to an error, s | Cores | Queued, ms | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 12201 | c2bdc080 | `cluster` | 2 | 585 | 33 | 16.7 | 3 | 1.1, 11.6 | None |
| 12202 | c2bdc080 | `models` | 2 | 373 | 59 | 16.7 | 2 | 10.5, 52.6 | unreached: 1 |
| 12203 | c2bdc080 | `heads` | 2 | 553 | 35 | 20.9 | 3 | 1.7, 11.1 | None |
| 12204 | c2bdc080 | `racks` | 2 | 387 | 15 | 18.0 | 2 | 2.5, 28.9 | **P47: 33, P5: 30** |
| 12205 | c2bdc080 | `reruns` | 2 | 331 | 22 | 0.0 | 2 | 3.1, 10.0 | None |
| 12206 | c2bdc080 | The campaign: `local` | 2.5 | 454 | 12 | 4.6 | 2 | 2.9, 16.7 | `unreached`: 4 |
| 12207 | c2bdc080 | The campaign: `cluster` | 2.5 | 304 | 8 |  | 3 | 1.9, 13.6 | `unreached`: 4 |
| 12208 | c2bdc080 | `servers` | 2 | 428 | 34 | 0.7 | 2 | 7.0, 28.5 | None |
| 12209 | c2bdc080 | `hall` | 2 | 389 | 14 | 0.0 | 2 | 3.8, 34.0 | None |
| 12211 | c2bdc080 | `standins` | 2 | 467 | 30 | 4.3 | 2 | 10.6, 55.6 | None |
| 12212 | c2bdc080 | The campaign: `files` | 2.5 | 326 | 7 | 21.5 | 2 | 3.4, 59.4 | `unreached`: 4 |
| 12213 | c2bdc080 | `slurm` | 2 | 335 | 14 | 0.2 | 2 | 3.7, 23.1 | None |
| 12214 | c2bdc080 | The campaign: `spill` | 2.5 | 567 | 13 | 17.7 | 2 | 1.9, 12.4 | `unreached`: 6 |
| 12215 | c2bdc080 | `queue` | 2 | 332 | 3 | 0.0 | 2 | 0.6, 4.7 | None |
| 12216 | c2bdc080 | `folder` | 2 | 455 | 35 | 16.1 | 2 | 7.1, 27.5 | None |
| 12251 | c2bdc080 | `queue` | 2 | 123 | 3 | 0.0 | 2 | 3.8, 11.6 | None |
| 12252 | c2bdc080 | `rivals` | 2 | 352 | 20 | 8.6 | 3 | 3.9, 20.7 | **P21: 1** |
| 12253 | c2bdc080 | `pair` | 2 | 297 | 26 | 9.2 | 2 | 10.4, 41.8 | None |
| 12254 | c2bdc080 | The campaign: `slurm` | 2.5 | 413 | 4 | 17.4 | 3 | 0.3, 10.7 | `unreached`: 1 |
| 12255 | c2bdc080 | The campaign: `cluster-mpi` | 2.5 | 241 | 5 | 17.2 | 3 | 1.1, 9.1 | `unreached`: 2 |
| 12256 | c2bdc080 | The campaign: `s3` | 2.5 | 297 | 6 | 16.5 | 2 | 4.1, 35.3 | `unreached`: 6 |
| 12257 | c2bdc080 | `crowd` | 2 | 185 | 17 | 0.0 | 2 | 28.2, 167.4 | None |
| 12258 | c2bdc080 | The campaign: `mpi` | 2.5 | 351 | 7 | 1.2 | 2 | 4.5, 58.3 | `unreached`: 3 |
| 12259 | c2bdc080 | `bucket` | 2 | 173 | 19 | 3.3 | 2 | 6.7, 33.7 | None |
| 12260 | c2bdc080 | `folder` | 2 | 323 | 23 | 3.1 | 2 | 10.2, 32.1 | None |

There was no wrong value, lost save or hang. **But these runs were not clean.**

- **12204.** The audit had a rack off for 28 s, past `--repair-after=20`, so the voters went from six to four. It took the next rack about a second after that one was back, before it had its votes again.
  Every load was then refused, with four sound disks up, until the audit gave up. The servers' log had warned of it. We count that as two losses at once, so the check now waits for the votes, and reports P49 if they take over 30 s.
  An operator who restarts racks in turn could meet the same. WAITRUN
- **12252.** A probe gave up queueing after 30 s. The five drivers' meshes had booked 23 of the 24 cores, and it needed three. The world is too small for that draw, and we left it so.
- **12210,** the lane of named meshes, never began, since 1df7273 has no `resume=`. Its first saves now go without.
- **The `unreached`.** In 12202 three sleepers got successors, but none was seen alive as it was woken. In 12254 a suspicion started no successor, probably as that job had no spare; Slurm lanes are no longer asked for one.
  The rest are jobs that a lone, short lane never finished.

| Path | The history | The campaign |
|---|---|---|
| Successors; those that failed; restarts | 37; 7; 73 | 5; 6; 20 |
| False alarms; slow machines | 7; 3 | 4; 0 |
| Resumed runs; loans | 13; 6 | None |
| A mesh that outlived its head, with no other fault near | 1 | None, and 6 in 12114 |
| A worker that woke beside its successor | None, and one each in 12106 and 12108 | Not counted |

Not checked: real machines, a second driver on another machine, a successor below another agent, racks from Slurm's topology, and that copies stay in their groups.

## Full and frozen disks, at 444eece

A model tester who wrote none of the library ran an outside checker, with full and frozen disks among its faults. No run drew an old, empty or damaged disk.

| Seed | World | Calls | Faults | Violations |
|---|---|--:|--:|---|
| 72001 | cluster | 1,924 | 100 | P138, three times; not traced |
| 72002 | servers | 3,328 | 106 | None |
| 72003 | racks | 2,565 | 89 | None |
| 72004 | cluster | 985 | 42 | None |
| 72005 | bucket | 450 | 47 | None |

## After the first fixes, at 0b8eded6

Another model tester, with the same outside checker, and `tests/history` for 94102.

| Seed | World | Calls | Faults | Violations |
|---|---|--:|--:|---|
| 94101 | cluster | 1,773 | 124 | None |
| 94102 | servers | 1,367 | 135 | None |
| 94103 | servers | 2,021 | 109 | P138 twice, which is [two drivers with one name](bugs/two-drivers-hold-one-name.md). P130, probably as a second mesh's log hid a Ctrl-C from the checker |
| 94104 | stand-ins, with MPI | 940 | 85 | P47: a driver that was suspended for 9 s had its save refused, after later saves of that name. P212: a save took 41 s while the tester's fuzzers shared its cores. Neither has a case |

In 94104 a successor also failed because "its version has been replaced", while one disk was out of date. That was not reproduced.
Not checked: Slurm, racks, buckets, bounds on memory, and security.

Seed 95001 ran `models` for 3 minutes at 0d9ae883, on four busy cores: 427 calls, 77 faults and 7 successors. No promise was broken, but two paths were `unreached`.
"Slow machines" could no longer be reached, as that episode used a function. It now uses a sort, and seed 95002, with the modeller alone, reached it and had no violation.
"Woke beside its successor" is still rare there, since a local mesh kills a stopped agent as soon as it is given up.

## At 0d9ae883, by a third model tester

All runs shared five busy cores, and took two to five minutes. "Extended" is the outside checker with small probes of 17 more promises, and another of P57.

| Seed | Checker | World | Alarms |
|---|---|---|---|
| 94101 | Outside | cluster | P14: a save raised because `store rm` of its name overlapped it, which is proper |
| 94103 | Outside | churn | P47: sharing was withdrawn during a guest's load, which is proper |
| 94207 | Outside | churn | P46 and P47, for those two reasons |
| 94202, 94205, 94206 | Outside | stand-ins, folder, bucket | None |
| 94204, 94208 | Extended | stand-ins, folder | P57, 32 times: [a persisted view was lost](bugs/persisted-view-lost-to-a-relative.md). P155 three times, by the probe's own mistake |
| 94102 | `tests/history` | models | Two paths were unreached |
| 94104 | `tests/history` | reruns | P49 six times: the checker gave a server a bare folder that had been a mount, and it refused to start |
| 94106, 94107 | `tests/history` | folder, servers | None |
| 94201, 94203 | `tests/chaos` | local, spill, files, resume | `leaves_nothing` three times, for old versions behind a damaged one and for checkpoints after a SIGTERM. Both are kept on purpose |
| 94108 | `tests/chaos` | s3 | Three paths were unreached |

Not checked: Slurm, MPI and racks.

## As the loosened checks were put back

A model ran these on four cores that it shared with other tests. See [the loosened tests](loosened-tests.md).

| Seed | What ran | Calls | Faults | Violations |
|---|---|---|---|---|
| 12115 | The campaign's `resume`, for up to 4 minutes, with disks of 160 MB | 642 | 10 | `never_hangs`: [repair had no room](bugs/checkpoints-fill-a-small-store.md). `unreached`: one kind of call |
| 12254 | The campaign's `slurm`, with only `suspect_falsely` and `wake_beside_successor` | 320 | 6 | `unreached`: four kinds of call, in so short a run. Both paths of recovery were reached |
| 12182 | The history's `standins`, for 2 minutes, with only `damaged_disk` and `lost_manifests` for machines | 424 | 36 | None |

## At d390d9e2, by another model tester

The two upgrades from 444eece ran at 2fc8c6b2. All shared six busy cores, and took four to six minutes.

| Seed | Checker | World | Calls | Faults | Alarms |
|---|---|---|--:|--:|---|
| 930101 | Outside | cluster | 2,012 | 97 | None |
| 930103 | Outside | racks | 3,024 | 105 | P14 once, for a save that overlapped a removal of its name. P46 three times, for reads after sharing was withdrawn. Both are proper |
| 930104 | Outside | churn | 1,930 | 96 | P47 twice, for the first reason |
| 930105 | Outside | stand-ins | 2,555 | 89 | P47 once, for the same |
| 930102 | `tests/history` | servers, upgraded | 12 | 0 | It did not begin, as it never ran the `init` that 444eece needs. It now does |
| 930102 | `tests/history` | servers, upgraded | 1,485 | 119 | None |
| 930106 | `tests/history` | pair, upgraded | 734 | 29 | None |
| 1, 2 | The tester's own | 3 and 7 servers | 2,081 | 50 | None |

## After the last fix

The model that led the fixes ran these, the first at 0862d062 and the rest at 2328a27e, whose library is the last. **None ended clean.** None showed a wrong value or a lost save.

| Seed | What ran | Calls | Faults | Alarms |
|---|---|--:|--:|---|
| 950001 | `make history`: 15 worlds on 32 cores, which is half what they need | 20,900 | 1,394 | P7 32 times and P49 twice, as a `repair` or `verify` passed 240 s. In the three worlds that were looked at, they took under 15 s once the load had gone. P34 five times, not traced. P20 once, for a traceback of zarr's at exit. P47 once, and two races, were the checker's own. One path was unreached |
| 950002 | Eight of those worlds, with every one that had had an alarm, for 6 minutes | 11,806 | 779 | None of the above. P14 six times and P47 twice, for [a disk whose mount was taken away](bugs/server-refilled-under-a-missing-mount.md). P50 eight times, for [one stale pin](bugs/stale-pins-pass-for-a-reader.md) |
| 950004 | The outside checker: cluster, racks, stand-ins and bucket, for 6 minutes | 8,727 | 439 | P14 once and P47 twice, for saves that said their name had been removed meanwhile |
| 950003 | The campaign's 20 lanes on 20 cores, which is under half what they need. It was killed after 18 minutes, so most lanes' last checks never ran | 19,422 | 485 | 56 of `never_hangs`, mostly calls in flight at the kill. The rest were late calls, workers or waits in six lanes, and were not traced. 13 of `no_false_alarm` were the `resume` lane's [full store](bugs/checkpoints-fill-a-small-store.md), and one was not traced. 12 writes' targets were never looked at |

## After the fixes to 12385896

### Strips, transposes in place, refills and the new refusals, on c9f16ff5

A model that wrote none of these read them, and then tried them for twenty minutes on three cores. It found two faults, which are fixed.

| What | Tried | Outcome |
|---|---|---|
| Strips, by reading | The checks of the ordinary path | **[Values were wrapped](bugs/strips-wrapped-values.md)** by a `store` into a narrower array |
| Strips, through xarray | 498 random writes, each also made the ordinary way: appends, regions, packing, narrowing, 12 dtypes, both formats, shards, uneven layouts | The same values, or an error from both. Times on disk as times never go in strips |
| Strips, under faults | An overwrite and an append, each under a killed writer, a killed sender, a pause, Ctrl-C, a full disk, a limit of 16 MiB, an operand with an error, and a kill while the target is its own source | All old or all new, with no draft left. A limit on file size was first put on a rank that wrote nothing, so a small `tmpfs` replaced it |
| `x + x.T` and its kin | 1,324 random programs on five meshes, 481 of them in place. Then 4 kills and 8 Ctrl-C in a loop of them | As NumPy |
| Small exchanges | 889 random moves, 315 of them forwarded | As NumPy |
| Suspected disks | In the model, lives of moves, emptied disks, new drives and restores, with any majority up, with and without the new ground | **[A sound store was refused](bugs/restored-disk-accused-a-new-one.md)**. The first fix missed one order of starting. After the second, none of 20,479 lives differs |
| Refills | 344 names, with the server killed in mid-batch twice and paused once. 150 names on a disk out of room, and on one out of inodes | Saves went on. With another disk then off, each name that was sampled loaded rightly. Thousands of names were not reached |
| A power cut in a refill | Only the order of calls, by `strace` | Each draft is synced before its rename, and the folder before the seat is written |
| `np.errstate` | 79 expressions under `"raise"` | Three go on where NumPy raises: `where`, `maximum` and `<` of `float32` beside the Python number 1e300 |
| Masks | 60 uses of a masked array | Each is refused, or gives NumPy's values |
| Ordinary work | 86 calls of xarray, flox, SciPy and NumPy | `anderson(x, "weibull_min")` is refused, since SciPy traps errors there. So are xarray's `*` and `where` with a masked operand, as intended |

Bare dry runs were only read. `test_a_dry_run_counts_what_the_strips_move_and_hold` had not been given `sandbox=False`, and failed.

### A function's files, and its chunks

A model that wrote neither tried both on local meshes, on ext4, on three cores of a machine with a load of 26 to 42.

| Tried | Outcome |
|---|---|
| A table rewritten with 1, 2, 3 by a shell with a fixed date, h5py in place, xarray, Zarr, a flushed map, or `runpy`'s script; a copy for a program; a change of folder or environment | Right, or refused |
| The same with `.nbi` in its name, a script that warns, or a map that is not flushed | **3, 3, 3 in silence.** Fixed |
| A table that a declared module caches | **Wrong**, and open |
| SQLite with a write-ahead log | **Refused under `persist()`.** Fixed |
| Logs, one output for each block in eight formats, temporary files, threads, a forked pool, and caches of Numba, Matplotlib and pyproj | Right |
| A child Python, or joblib, while the script writes to the current folder | Refused, as Python lists that folder. `persist()` was tried for the first, and works |
| A paused watcher, a paused worker, a killed watcher, and Ctrl-C | Right after 22, 20, 4 and 3 s. No process was left |
| A killed worker whose blocks wrote NetCDF, Zarr or a cache | **Refused**, and open. 12385896 was right |
| `sk.explain`; root with no capabilities | Right |
| A user other than root | Not run. That user could not execute this machine's Python |
| 34 further steps of xarray's, from `open_mfdataset`, `open_zarr` and `chunk`, against Dask | No wrong value. `apply_ufunc`, `map_overlap` and `to_zarr` were never refused. `map_blocks` was, after about a third |

These are medians of three or four runs on two workers. The new code includes the round's other changes.

| | 12385896 | With watchers |
|---|---|---|
| Opening a mesh | 1.1 s | 1.2 s, within the noise |
| The first function, which reads nothing | 0.20 s | 0.29 s |
| Memory for each worker, from then on | | 10 MiB more, in one more process |
| Saving 61 MiB; loading it | 0.08 s; 0.03 s | 0.09 s; 0.03 s |
| Reading 1,000 Zarr chunks of 16 kB | 0.125 s | 0.21 s |
| Writing them | 0.49 s | 0.54 s, within the noise |

### Beginning on purpose, and the order of saves

A model tester that wrote none of it tried these rules on three busy cores. No confirmed save was lost, and no old version was loaded.

| Run | Outcome |
|---|---|
| `tests/history`, `standins`, seed 81301, 3 minutes | **Failed,** with 45 alarms. The tester had edited the source during the run, and each alarm was the error that says so |
| The same, `bucket`, seed 81302, 3 minutes | No violation in 590 calls under 49 faults |
| The same, `standins`, seed 81304, 2.5 minutes, after the fixes | No violation in 739 calls under 53 faults |
| The outside recorder, unchanged, `servers`, seed 81303, 3 minutes | **33 alarms** in 1,669 calls under 57 faults. Each was the new refusal, which it does not know. 31 had an unseen save by another mesh. The other two raced, and refused each other. All 516 loads were right |
| Three scripts on one name, with clocks an hour apart, in a folder and on stand-in disks | 133 saves returned, and 121 were refused and kept. All 243 loads were right |
| A loop on one name, three threads, saves with a worker killed, and `resume=` after three deaths | Nothing was refused |
| 12385896 and this code in turn, on a folder, on stand-in disks, and with `resume=` | Each read the other's saves |
| `sk.init_store` by four scripts at once, 55 times | No error |
| The same in a loop, beside a mesh of two machines | [**Failed**](bugs/beginning-raced-with-stand-in-disks.md), and mended |
| A mesh that opens before its drive is mounted | [**Failed**](bugs/mesh-before-its-mount-never-looked-again.md), and mended |
| Opening a bucket with 1,000 records, 30 ms away | [**41 s**](bugs/opening-read-a-bucket-one-name-at-a-time.md), against 0.8 s in 12385896. Now 6.4 s |
| Opening a folder with 10,000 records | Their read takes 0.65 s. With several other jobs on those cores, opening took 28 s, against 4 s |
| Opening a bucket that is down, or hangs | 17 s and 22 s, against 0.9 s. Not mended |
| Opening with one of three servers paused | 10 s, against 3 s with none paused. Not mended |
| Servers that are away as a mesh opens, and back just before its save | The save is refused and kept, as the manual says. The error wrongly blames another script |
| A mesh of two machines opens an unused store, which a plain mesh has open | The plain mesh's save is refused, and nothing is kept. The manual says so. Not mended |

The old drive's rule was read, and not tried. Nor were NFS or Slurm.

Two changes to the simulator's model were checked too:

- **A cut one way stalls both ways.** Approved. On Linux, with the acknowledgements dropped, 3 of 30 bytes arrived, which were sent 0.1 s apart.
- **A lasting cut from a parent may always restart the mesh.** Not approved. With that harm put back among `losses`, all 165 seeds in which the two machines held no neighbouring ranks needed no restart. 2 of the 12 in which they did broke that promise. Only those should be exempt.

### Reserves, kept copies and the new refusals together, on c59331fb

`tests/history` ran eight worlds for three minutes, with seed 90113: `models`, `heads`, `cluster`, `standins`, `servers`, `folder`, `bucket` and `reruns`.
No promise was broken in 6,302 calls under 428 faults. Reserves and kept copies were both used. **The run still counts as failed,** since `heads` never reached its path "outlived a lost head". It was not run for longer.

### Failover's state machine, second losses and byte planes, on 0c6bdf93

A model tester that wrote none of it ran these on three busy cores, several at a time. No confirmed save was lost, and no answer was wrong.
**One fault lost a mesh's arrays:** [a lowered memory limit refused the replay](killed-for-memory.md). The runs marked * had its fix.

| Run | Outcome |
|---|---|
| `tests/history`, `models`, seed 110201, 3 minutes | No violation in 1,038 calls under 128 faults |
| The same, `heads`, seed 110202 | No violation in 585 calls under 31 faults |
| * The same, `cluster`, seed 110203, upgraded from the last round's code | No violation in 378 calls under 38 faults |
| * The same, `standins`, seed 110204, 2.5 minutes | **Failed, with one alarm** (P20) in 480 calls under 43 faults. It is open; see below |
| * `tests/chaos`, lane `pure`, seed 110211, 4 minutes | **Failed as too short:** 8 jobs were never reached. No promise was broken in 223 calls under 9 faults |
| * The same with only `starve`, `kill_beside_a_function` and `kill_successors_agent`, seed 110212 | **Failed likewise,** with 5 jobs and the path "lowered limits". None was broken in 150 calls under 5 faults |
| * `cluster-spares` with only `give_notice` and `sicken_machine`, seed 110213 | **Failed likewise,** with 2 jobs. None was broken in 250 calls under 6 faults |
| 57 arrays of 19 dtypes and odd shapes, in three saves | The same bits by this code, zarr-python and the older code. So had the older code's saves, read by this |
| * Each code's store, repaired by the other, and then read in slices without another disk, also under 12 MiB | Right |
| `strace` of saves of 1, 2 and 72 arrays, in a folder and on three disks | Every file and name was synced before the commit, and before the return |
| Shared checkpoints whose arrays are dropped one by one, with releases and 16 losses | Right. So was a loss after one array's chunks had been deleted* |
| Two meshes on one name in an imitation of S3: six orders and seven races | Each loser was refused and kept |
| `resume=` with `pure=True`, and 44 functions. All but one then had their code, globals, closures, classes or modules edited | 42 were reused before the edit, and only that one after it |
| Both machines of a mesh get notice at once, and then lose their disks | Right |
| Notices during saves, to two of five nodes 16 s apart | The first cost nothing. After the second, **saves raised** for want of voters. The manual now says so |
| Three kills in a row, with a live result of `map_blocks` | **Every recovery was refused.** Fixed |

The alarm was a refusal, in the episode `function_that_catches_everything`. Its function makes one file, and asks for another in that folder, which never exists.
The worker was killed, and its log with it. So the replay found that the folder had changed, and could not show that the second file had been absent at the call.
A short script shows it on one machine and on two, where the last round's code answers. It follows from refusing what a lost worker has left. 84cdfb01 excuses only files that exist.
To excuse absence too would hide a file that the script had deleted after the call. **The episode will raise this alarm again** until the system or the episode is changed.

`starve` lowered no limit in either of its turns. A successor whose worker is killed as it starts is reported as a lost machine, which is no kill to the ceiling.
On busy cores, three of those took 15 of the harm's 20 s. That costs only time, and is not mended.

The round's changes to tests of faults were read too.

| Change | Verdict |
|---|---|
| Five cases of lost writers accept a refusal (ed0c24d0) | Less strict, and justified: the answer was had by a rule that gave three wrong ones, which are now cases. The older code gave 2 for 1 in each. A calm run must still answer |
| Writes through a cache, or delayed under an old Dask, and another engine's changed file, expect a refusal | Justified. The refused writes must leave the old data |
| The checker's fault between two calls (a1b5af3e) | Approved. The fault must precede the first notice, and the call must have succeeded |
| The simulator's `losses` draws cuts from a parent | Stricter |
| Renamed parts, faults that count by `mkdir`, a disk that is taken away in one step, and a longer `HUNG_AFTER` | As strict |
| Damage before a tile is overwritten is tried on a stage with no batches | As strict for that path. `test_batches.py` harms the other |

## After the work on starved machines and lost racks

A model tester made these runs on four cores, which its other work shared. `dawdle` now has half of its nodes report stolen time, by a file that is bound over their `/proc/stat`.

| Seed | What ran | Calls | Faults | Violations |
|---|---|---|---|---|
| 811 | `racks`, 5 minutes | 859 | 36 | 26, all in the audit, whose meshes would not open: the tester had edited the source meanwhile |
| 811 | The same from a copy, 4 minutes | 621 | 28 | None |
| 812 | `heads`, with only the modeller's `slow_machine`, 3 minutes | 255 | 17 | None. Trials for starvation were reached. The new fault failed to undo its mount, which was then mended |
| 812 | The same, 1.5 minutes | 214 | 14 | None |
