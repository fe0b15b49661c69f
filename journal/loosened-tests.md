# Tests that had been loosened

A model read the history from 1df7273 to 444eece, and listed 18 changes that hid a fault or stood in for its fix, and five more that were weaker for no stated reason.

## Put back

| Commit | Test | What it showed |
|---|---|---|
| a6755d27, 64af08a2 | `tests/plan/test_limit.py` no longer warms its mesh, and takes earlier imports out of the allowance | Each of 146 workloads, run once on a new mesh, took at most 12.2 MiB undeclared, of 24 |
| 3ba262f2 | `tests/ops/test_spectra.py` allows 40 roundings, or else twice LAPACK's error on the same matrix, up to 64 | A flat 40 failed for one matrix, of ones: our factor is off by 43.5, and LAPACK's by 30 |
| d251a443, 343885ef, 5a8a96c9, 619df45d, d3f132ec | `describe` in other dtypes, stations and profiles at full size, a transposed shape, `interpn`'s default fill, and a consolidated read | All pass. SciPy itself raises for NaN among integers on a descending grid, so that one combination is left out |
| e677035c | With `--thorough`, `test_blows.py` deals every blow with and without successors | All pass. With successors it accepts the lost machines or all, and `test_replacements.py` demands the first |
| f7398aac | `test_checkpoints_come_no_oftener_than_their_cost_allows`, with `--thorough` | It passes. A first try by the wall clock failed, since the mesh counts its work in ticks of a second |
| 59ee7e5b | Slurm's lanes are asked for successors and false alarms again | The guess that they needed a spare was wrong. With none, seed 12254 and only those two faults, three of each, gave 3 successors and 5 false alarms |
| acb12dc4 | The history excuses `verify` for a leased version only if the disks do not all have it as the current one | Seed 12182, on stand-ins with four such faults, had no violation |
| 796e8a7c, 7b186449, f6dcd02c | `benchmarks/cluster/hard_faults.py` has `rack_lost_saves_by_default` and `rack_lost_voters_by_default` | Both miss their targets: 7 of 20 saves raise after two disks of six go, and a save is refused with three voters of seven off. P5 and P47 promise neither, and no value was wrong |

## Faults that now have cases

| Commit | Fault | See |
|---|---|---|
| 59ee7e5b, 4c3592e9 | Restarting racks in turn stops loads | K49 in [the verdicts](verdicts.md) |
| 55353bc3, 3e1ea8cc | A first save under a mount point | K1 |
| 222579ee, 237e3f0a, 803816d5 | Programs in a dry run's block | K10 |
| c038ea77 | A driver that is suspended past its time limit | K57 |
| e93c8f9f | A successor whose save was replaced | K59 |
| bd02f94d, 967aa5ea | A load with no pin | K7 |
| 89fb8b58, f4b47c18 | The default `memory_limit` ignores `ulimit -d` | [Fixed](bugs/default-limit-ignores-a-cap.md) |
| b24653d9 | `x + x.T` on 2 by 8 takes 2.02 shards | [Open](bugs/moves-that-still-hold-two-shards.md) |
| 4a7d9828 | Forwarding moves bytes twice | K72 |
| 4029aeb5 | Disks of a copied store | K3 |
| 860faffc, 4c4ced3f | A half-abandoned save; a file that two workers keep | K53, K13 |
| 666e0b3b | The `resume` lane has its disks of 160 MB again, and checkpoints fill them | [Open](bugs/checkpoints-fill-a-small-store.md) |
| 901a15c9, 79f9b66d, ed5f33ef | The default audit passes over blocks of over 20 s | [Fixed](bugs/slow-block-is-not-audited.md) for a mesh with `imports=`. Any other still passes over them: K12 |

## Not put back

These three changed the library, and not a test's limits.

- eacad1c3, 3e1ea8cc: an operation with no other plan may gather 1 GiB, where P19 says 64 MiB. P173 promises that it works, so the old bound would stop programs that are right. It has no case. See K63 in [the verdicts](verdicts.md).
- 444eece0: the main job was said to spill more. One run of each gave 15.0 ensembles against 14.5, and no test bounds that. See K74.
- 237e3f0a: `sk.explain` raises after Icechunk has been used, and docs/explain.md says to use the command. It has no case. See K85.

## Changed since 444eece, after a failure

| Test | Failure | Change |
|---|---|---|
| `test_each_parameter[scipy.stats:lmoment]` | On another processor, a constant line's ratios were infinite, and not NaN. SciPy gives either, by the line's place in memory | Its sample has no constant line |
| `test_every_rule_and_every_kind_of_candidate_is_forced` | It passed 300 s with nearly two tasks to a core. One pass takes 32 s under such load, as it did at 0b8eded6 | It has 900 s |
| `test_a_save_that_was_set_aside_is_mended_and_kept_for_its_reader` | Once, two disks had a dropped version's folders again, with no chunks. Probably a server's own repair was still copying | The servers restart before the last repair. A model that read it found it slightly less strict, and the race remains |
| `repair_copies_what_a_restarting_machine_has` | [A second cause](bugs/spare-copies-of-a-slow-disks-files.md) | That cause has its own case |
| `test_a_name_is_still_held_between_a_checkpoints_commit_and_its_pin` | On a busy machine the mesh checkpointed again before its error, and the name was seen to be held twice | It watches only the checkpoint that it asks for |
| `ctrl_c_as_digests_arrive_does_not_spoil_later_reads` | It passed 300 s with three tasks to a core. It takes three times as long in a process that has imported every test | It is a case, with a process of its own and the same limit |
| `cancel_after_local_map_makes_the_next_save_fail_the_mesh` | [It ran out of time in CI](bugs/case-outlasted-its-minute.md) | Its folder is in memory, as a second reader advised |
| `test_assigning_to_a_zarr_array` | Up to 64 MiB is now read before zarr is given any | That bound is set to one chunk. Its assertions are the same |
| `no_worker_goes_on_writing_once_a_timeout_has_been_raised` | With nearly two jobs to a core, it was still deleting a draft after its 60 s | It runs in the quiet stage, with the same limit. So does `link_leads_to_a_half_deleted_version_that_reads_as_zeros`, which had taken 119 s of 150 |
| `test_all_that_a_load_needs_is_synced_when_a_save_or_a_repair_returns` | Its trace showed a record being rewritten after the save had synced it and returned | The background repair is stopped first |
| `test_neighbours.py` | Fixes of losses and of a hang needed more patches | **Loosened:** it allows 96 patches in place of 87, and lets a mesh patch zarr and h5py |
| `test_a_small_save_asks_only_the_voters_and_its_own_disks` | It counted calls to disks A, B and C, which belong to another test's store | That store is now closed, and calls to other tests' folders are left out |
| `test_a_slow_machine_is_replaced` | It never ended, as no successor may now repeat a function on trial | The worker is slowed in our own work. Its assertions are the same |
| `write_to_an_unstacked_array_spares_its_source` | xarray 2026.12 unstacks NumPy's arrays as views, so the reference's source changed. Ours are copies, like Dask's | It compares with the source's own mean |
| `interp_and_templates_need_no_dask` | xarray 2026.12 takes `sys.modules["dask"] = None` for an import | The import system is made not to find Dask |
| `test_the_panels_of_a_group_by_are_sent_straight_from_the_file` | [A partly wanted chunk now counts once more](bugs/huge-chunk-copied-more-often.md), so its job was refused | Its limit has grown by that one chunk |
| `emptied_disk_is_refilled_while_another_machine_restarts` | With three tasks to a core, 18 of 169 files were not copied in its 25 s. Six more runs under load took 8 to 18 s | It runs in the quiet stage, with the same limit |
| `test_a_save_goes_around_a_disk_that_takes_nothing_for_a_while` | Once, under such load on Python 3.14, its disk was given no files. The cause is unknown: a slow start, a slow vote and the choice of homes do not give that | It now says why the disk was left out |
| `test_a_hard_spectrum_is_as_accurate_as_lapacks`, and the other tests of `svd` | With NumPy 2.5.5, LAPACK's own values are 65 roundings from the true ones if it finds vectors too, and 12 if not | The same bound, against the second. A model that read it found it as strict |
| `test_gaps_are_treated_as_they_are_in_numpys_arrays` | SciPy 1.18 gives singles' p-values as singles, so a tiny one is zero | It must have SciPy's dtype and value, relatively. A model that read it found it as strict |
| `test_a_member_cannot_run_code_as_another`, `pool_of_a_killed_driver_keeps_its_checkpoints_in_the_store` | conda-forge's Python lacks `os.pidfd_open`, and 3.14 does not fork a pool | They use our own call, and ask for a fork. Their assertions are the same |
| `one_persons_dicts_of_many_arrays_cost_the_others_nothing` | Under load, Ann's listing was charged 1.2 s. Bob's last offer returns once two voters have answered, and a profile showed the third still encoding it | Bob waits for each voter, and its bound is the same. A model that read it found it as strict |
| `errors_have_causes` in `tests/history`, and `save_before_the_upgrade` | The checker blamed a save that raised because its name was removed meanwhile. The upgrade never ran `skerry store init`, which 444eece's blank disks need | A model that wrote neither read both, and ran neither. The checker was wrong: docs/saving.md says that such a save raises, and to return would break P4. It is as strict otherwise, as it excuses only that message, and only during a removal of that name. That may be one that failed, which `never_older` also allows to have taken effect. The upgrade still needs every save to succeed, but no longer tries a folder that 444eece began by its first save. The recorder's two mended races change no fault or limit |

## A second reading

A model that wrote none of these changes read them.

| Change | Verdict |
|---|---|
| `test_time_limit.py`, cb562148 | As strict. The old test makes the same two assertions on the same times, with the status's new fields, and one test is new |
| `cases_held_saves.py`, up to f56f3432 | As strict. Marks went, cases came, and no assertion or timing changed. Its first case takes 0.6 s to be enough for the other script to begin its save, so a starved machine could fail it wrongly |
| `cases_copies_and_logs.py` and `cases_resume_names.py`, since 682b5826 | As strict. Eleven marks went, and two docstrings follow renamed functions |
| 03a429b9, which tried a marked case twelve times | Stricter, as all twelve had to pass. It was not steered, but at one escape in three it would pass by chance once in 500,000 runs. f56f3432 replaced the loop, and 686a2947 put it back as it undid that fix |

## The store's tests, up to d390d9e2

Another model that wrote none of them read every change since 444eece to four files of `tests/io/store/`.

| Change | Verdict |
|---|---|
| `test_format.py`, 700119dc and 18af1df7 | As strict. The refused protocols are still those on both sides of the present one, and 4 is that of 444eece. A store is closed after its assertion |
| `test_large_store.py`, 18af1df7 | As strict. `calls` leaves out only addresses in other tests' folders. Calls to any server, or to the test's own folder, still count |
| `test_large_store.py`, cac2635e and 65102ddb | Stricter. One test is new, and its first two sets of parameters do as they did. The third was run, and fails with the source from before 65102ddb |
| `model.py`, 705f3b48, dcd74045, 4ae2317c, 19044544 and f56f3432 | As strict, with more actors and checks. A save may now also end in `Unordered`. That is a refusal, like `NoQuorum`, and no invariant changed. The model does not show that such a refusal was needed |
| `test_identity.py`, cac2635e | **Slightly weaker, with reason.** Three disks' records were compared as bytes, and are now compared in every field but `times`, which is each disk's own. Every field that 444eece had is still compared |
| `model.py` and `test_identity.py`, 686a2947 | **Weaker than its parent, though not than 444eece.** With a fix that was undone, it deleted the model's check that a disk of an unchanged copy does no harm, and `test_a_disk_of_a_backup_that_was_only_served_is_brought_up_to_date`. [The bug](bugs/disk-of-a-checked-backup-is-refused.md) has an expected failure. That does not try a linked disk, or a load without another disk after the repair, so a fix should bring both checks back |
| `test_identity.py`, all else | Only new tests |

## Ctrl-C during an audit

`test_ctrl_c_ends_an_audit_and_other_arrays_do_not_wait_for_it` timed out in one full CI. Its signal's handler ran only when the timeout's own signal woke the sleep.
Python sleeps through a signal that comes as it is about to enter the kernel: a script with no Skerry in it did so in 3 of 3,000 tries on one core. The test sent its signal after a tenth of a second, for which a starved thread can stay there.
It now also waits until the thread is asleep.

## The last two changes

A model that wrote neither read both, and ran each changed test once by itself. They passed.

| Change | Verdict |
|---|---|
| `test_audit.py`, 8c5d4337 | As strict. The sleep of 1,000 s, the signals and the assertions are the same, so an audit that Ctrl-C cannot end still times out. If the thread is not seen asleep in 20 s, the signal is sent anyway. The lost worker's test shares the helper, and its 30 s now include that wait. No test aims at a signal just before the sleep, nor did one before. The cause fits the failure, but was not reproduced in the test itself |
| `test_resumed_writes.py`, a1aad16c | As strict. It adds one import, and still demands that 2 of 64 days are read again, and every value. Its claim about real runs was tried: the two runs as two processes, neither with that import, read 2 days again and wrote the right values. What it no longer shows is that a second try in the same process, after that process's first write by xarray, does not carry on. That costs time, and changes no value |

**That cause was not the only one, since the test timed out again with the wait in place.** This one is likely, but was not reproduced in the test itself. A signal that is sent to the process can be taken by a thread that is starting another, and the main thread then sleeps on. The store's repair starts threads every few seconds.
Beside a thread that kept starting others, a script with no Skerry in it slept through 25 of 250 signals that were sent to the process, and none of 5,780 that were sent to its main thread.
The test now signals the main thread, as `tests/chaos/test_ctrl_c.py` does. A person's Ctrl-C goes to the process, so during one long blocking call in their function it may rarely need a second press, as in any Python program with threads.
Another model read the change, and found it as strict for a signal that reaches the main thread. The test no longer covers one that is sent to the process during an audit.

## From 12385896 to bb67c6d8

A model's review found these.

| Test | What had been done | Now |
|---|---|---|
| `trial_in_one_long_call_to_c_hides_a_dead_worker` | It was rewritten to show a way round, and lost its 31 s | It is back, as [an expected failure](bugs/driver-did-not-watch-while-busy.md) |
| `script_outlives_a_library_that_exits_in_c`, `library_that_skips_the_exit_handlers_does_not_pass_for_success` | The same | They are back, as [expected failures](bugs/audit-of-a-function-that-exits-ends-the-script.md) |
| `a_damaged_coordinate_does_not_end_the_script_that_opens_it` | It let the script die if xarray alone would | It is back, as [an expected failure](bugs/netcdf-index-crash.md) |
| `worker_refuses_after_a_cleanup_has_caught_its_own_error` | It was rewritten to show that the audit can notice | It is back, with `pure=False`, and [passes](bugs/fallback-kept-by-a-cleanup.md) |
| The five cases of `tests/shipping/cases_lost_writers.py` | They accepted a refusal | They demand the answer again, with `pure=False` |
| Five tests in `test_blows.py`, `test_replacements.py` and `test_several_losses.py` | They struck by `mkdir`, which the watcher did not see | They strike by their old code, with `pure=False` |
| The checker in `tests/history` | It excused two ways of replacing an unseen save, refused loads, `LOST`, and `StoreError` | Those excuses have gone, and six violations are planted. It still excuses a raising mesh's `MeshError` when any mesh may have failed, a few damaged files that `verify` passes, and calls of up to 180 s |
| The cache of plans | Every test but its own turned it off | The cache has been deleted |
| The cap on the source's lines | It was raised twice to fit | It has been removed. The lint still prints the count |
| `benchmarks/analyses/growth.py` | Its threshold went from 2 to 3 before it was committed | Unchanged. CI does not run it |

## Since bb67c6d8

| Test | Change |
|---|---|
| The checker in `tests/chaos` | **It has a new excuse.** Workers may outlast a fault's deadline if a link was cut at that time, and all of them are still their mesh's in its next list. A mesh lists them only once its replacement has caught up |
| `tests/chaos/test_cancelling.py`, `tests/cluster/cases_links.py` | Another model read their changes, and found them as strict |
| The tests that failed by chance, each of which has an entry under `bugs/` | No limit, seed or assertion changed. Another model read about half of these changes, and found them as strict. Those to ports, to probes and to `machine_that_is_lost_as_a_local_mesh_opens_ends_a_job_that_recovers` have had no second reader |
| `tests/io/store/cases_lost_rack.py` | It has cores of its own, and the same limit of 7 s |

## Changed with the behaviour that they test

| Test | Change |
|---|---|
| `test_a_function_along_time_cuts_the_maps_if_nobody_chose_chunks`, `stencil_over_joined_files_is_streamed` | They asserted the cutting that gave wrong answers. Each now demands the refusal, takes its advice, and keeps its bound on memory. The stencil's is weaker in one point: it streams only after `rechunk`, where it once needed no argument |
| `test_map_blocks_reduces_over_all_of_a_dimension` | A reduction beside data that keep the dimension is now refused, where NumPy's answer was demanded. That answer took other blocks than were asked for |
| `two_programs_that_fill_one_shard_both_keep_their_values` | Its slow function waits for a file within the write, so its mesh has `pure=True`. It is as strict |
| `folders_of_unusual_rights_take_saves_as_they_did` | Ann could not write in the store's folder, so her link was left leading to a removed version, in silence. Such a save now raises, and every old version stays until the link is mended. She now owns that folder, and the assertions are unchanged. Another model found it **narrower in one point:** no real account now saves where it may not set the link, which only a mock covers |
| `test_temporary_files_go_where_the_script_has_chosen_if_a_worker_has_that` | Its function makes a file, so its mesh has `pure=False`. It is as strict |
| `test_our_functions_give_on_a_worker_what_they_give_in_the_script` | It stated floats for `argsort`, which is now refused. It states each function's true dtype, and is as strict |
| `tests/io/formats/test_other_engines.py` | Looser in one point: a change to an engine's other files before `.chunk()` no longer raises |
| Three tests in `tests/io/formats/test_other_engines.py`, and one in `test_stale.py` | They asserted lazy reads through other engines, and a refusal after a change. They now demand the opening's values. A change to an engine's further files between an unchunked opening and `.chunk()` no longer raises, and gives what xarray alone gives |
| `tests/io/formats/test_late_listing.py` | Tests of a folder's late listing pass `unchanging=True`, or have moved to a bucket, since a folder is now listed as it opens |
| Two tests in `tests/io/store/test_order.py` | They asserted the later look that lost saves, and now assert that there is none |
| One test in `tests/io/store/test_pins.py` | A pin went at the first reading of its date. It must now stay for 23 hours after that, and go at 25 |
| About sixty tests whose functions' files are their subject | They have `pure=False`. Those that had expected a refusal after a change now demand NumPy's answer, and a refusal by default |
| Tests of clocks, marks and busy folders in `tests/shipping/test_late_files.py` | They went with the code that they tested |
| `test_a_file_that_changes_after_the_call_is_still_refused` | **It is less strict.** With `pure=True` nothing is watched any more, so it now asserts that the function stays lazy |
| Tests that hold up, count or strike a function that must stay lazy | Their files are now *probes*, in a folder named `site-packages`, which a lazy function may use. The assertions are the same. **This leans on an exemption,** since with `pure=False` nothing would be left to cancel or to stream |
