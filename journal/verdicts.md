# Verdicts on the bugs and suspicions that were known at 444eece

A model listed them as K1 to K86 and S1 to S26, from the pages, the journal and the developers' notes. "Fixed" means that the cases named here
pass. Those of an open row are expected to fail, unless it says otherwise. Some rows described more than their cases show, and that part has no verdict. The tries behind "not reproduced" were model testers', at 444eece.

| Row | Verdict | Cases, or the reason |
|---|---|---|
| K1 | **Partly open** | `save_under_a_missing_mount_from_an_account_with_no_note` and `up_begins_a_second_store_under_a_missing_mount` pass. [Some mount points](bugs/first-save-under-an-unlisted-mount.md) are still not told |
| K2 | Fixed | `containers_on_one_host_are_given_both_copies` |
| K3 | Fixed | `disk_of_a_copy_brings_the_copys_removal_with_it`. A copy under the very same paths still cannot be told, and [the check refuses some sound disks](bugs/disk-of-a-checked-backup-is-refused.md) |
| K4 | Fixed | `restored_disk_gives_a_mesh_an_older_version_than_it_has_saved` |
| K5 | Fixed | `save_returns_though_rm_has_removed_it` |
| K6 | Impossible | One machine can hold no copy that outlives it |
| K7 | Fixed | `array_from_a_read_only_store_goes_when_it_is_saved_over` |
| K8 | Fixed | `a_netcdf_4_append_takes_no_file_from_a_writer_whose_lock_is_off` |
| K9 | Fixed | `the_next_writer_deletes_no_stranger_that_a_killed_one_swapped_away` |
| K10 | Fixed | `program_started_in_a_dry_runs_block_removes_the_old_result` |
| K11 | Not reproduced | Its details are lost. The one late find that survives is the interrupted opening of a virtual dataset; see [the work kept aside](work-kept-aside.md) |
| K12 | **Open** | `change_to_a_listed_packages_insides_that_is_undone_before_the_read_is_noticed`, `change_to_a_listed_packages_insides_that_touches_no_audited_block_is_noticed` |
| K13 | **Open** | `file_that_is_read_once_in_c_and_kept_in_a_listed_package_has_one_version` |
| K14 | Fixed | `resolver_of_pyyaml_does_not_reach_the_workers` |
| K15 | Fixed | `default_audit_passes_any_function_that_adds_a_little_noise`, `slow_function_that_lacks_its_setup_is_right_or_refused`. [A block of over 20 s](bugs/slow-block-is-not-audited.md) can still go unaudited with no `imports=`, which is part of K12 |
| K16 | Fixed | `older_kernel_misses_a_file_in_c_beside_one_in_python` |
| K17 | Fixed | `a_float_that_overflows_its_stored_type_raises` |
| K18 | Fixed | `a_numpy_variable_beside_ours_does_not_wrap` |
| K19 | Fixed | `rerun_misses_that_a_file_has_appeared` |
| K20 | **Partly open** | `first_time_of_a_group_skips_gaps_where_flox_does_not` |
| K21 | **Partly open** | `coarsen_of_halves_has_another_dtype`, `fligner_of_constant_integers_differs_by_the_array_api`, `interp_at_times_in_another_unit_gives_values_where_xarray_has_nan`, `sign_of_a_shared_slogdet_differs_beside_nan`, `tf2zpk_gives_its_roots_in_another_order_by_the_array_api` |
| K22 | **Open** | `collectives_in_a_loop_are_swapped_with_no_error` |
| K23 | Fixed | `a_second_change_within_one_tick_of_a_server_is_seen` |
| K24 | Fixed | `a_cache_store_on_a_shared_disk_gives_no_old_chunks` |
| K25 | Impossible | Without a checksum, damaged bytes are as valid as any |
| K26 | Fixed | `element_of_a_ufunc_in_c_changes_between_two_reads` |
| K27 | Fixed | `link_leads_to_a_half_deleted_version_that_reads_as_zeros`, `slow_saver_sets_the_link_back_for_a_moment` |
| K28 | Fixed | `save_that_began_in_an_outage_replaces_a_later_one` |
| K29 | Fixed | `local_mesh_under_mpi_listens_on_every_interface` |
| K30 | Impossible | Ray's secret is the right to run code on Ray |
| K31 | Impossible | Whoever can alter the scheduler's traffic can start any program as the user. The want of forward secrecy between workers has no verdict |
| K32 | Fixed | `reader_goes_on_fetching_a_version_that_is_no_longer_shared` |
| K33 | Impossible | By reading only. Whoever may rename in a folder decides what a path through it means, and nothing tells their renaming from yours. `mode="w"` is asked to delete what is in the store. Links to where they cannot write are refused, and docs/security.md states the rest |
| K34 | Impossible, but by refusing such stores | By reading only. A store of your own class is given a key, and opens the path itself, so it cannot be held to a folder that we have open. Paths and zarr's `LocalStore` are: `workers_do_not_write_through_a_link_in_the_draft` |
| K35 | A stated limit | docs/security.md and P63 say so. The token only lets one look, and TLS for a browser would be a feature |
| K36 | Fixed | `a_write_to_a_file_that_hangs_in_a_folder_that_answers_raises` |
| K37 | **Partly open** | `trial_in_one_long_call_to_c_hides_a_dead_worker` |
| K38 | Fixed | `tracing_a_function_that_starts_a_program_leaves_a_stuck_process` |
| K39 | Fixed | `a_function_is_called_about_once_a_chunk_with_no_spill` |
| K40 | Impossible | A long queue or a slow function cannot be told from an endless one. `queue_timeout` limits the first |
| K41 | Fixed | `mesh_whose_job_was_forgotten_cancels_the_users_next_job`. Draining a node is Slurm's doing, and a mesh then queues until its `queue_timeout`, as P88 says. That part was not tried again |
| K42 | **Open** | `a_damaged_coordinate_does_not_end_the_script_that_opens_it` |
| K43 | Fixed | `damage_to_spill_during_a_sort_fails_the_whole_mesh` |
| K44 | **Partly open** | `audit_of_a_function_that_exits_ends_the_script` passes. [An exit in compiled code](bugs/audit-of-a-function-that-exits-ends-the-script.md) does not |
| K45 | Not reproduced | Tried at d3b1a16e, with one zlib chunk of 200 MiB, and `ulimit -d` 150 and 300 MiB above the limit. At 1 GiB the sum was right. At 640 MiB it raised `PlanError`, and the mesh went on |
| K46 | Impossible | HDF5 does so without Skerry, in calls that do not pass through it |
| K47 | Impossible | Both crashes are in other libraries, in the script's own process, and happen without Skerry. At d3b1a16e, 60 openings of a file with strings, beside an open handle, crashed neither way. h5py's was not tried again |
| K48 | Fixed | `a_program_that_fits_in_21_mb_is_refused_in_27`, `more_memory_refuses_a_program_that_loads_a_save` |
| K49 | **Open** | `restarting_racks_in_turn_stops_loads` |
| K50 | Fixed | `one_of_a_pair_loads_if_the_other_crashes_as_they_take_in_a_full_disk` |
| K51 | Fixed | `repair_salvages_a_store_whose_last_roster_was_being_changed` |
| K52 | Fixed | `record_on_a_bad_sector_hides_no_other_name_in_a_folder` |
| K53 | Fixed | `a_silent_save_commits_though_a_disk_fails_as_it_is_being_given_up` |
| K54 | **Open** | `full_voters_refuse_a_save_for_which_other_disks_have_room` |
| K55 | **Open** | `one_names_doubt_stops_the_saves_of_all` |
| K56 | By design, with no case | A folder has no second copy to mend from. The reading now warns of what it finds; `verify` does it on demand |
| K57 | Fixed | `driver_suspended_past_its_time_limit_loses_its_mesh` |
| K58 | **Open** | `failure_of_the_controllers_prolog_passes_for_a_cancellation` |
| K59 | Fixed | `successor_fails_once_its_save_has_been_replaced`, `successor_fails_when_its_save_was_replaced` |
| K60 | **Open** | Under `"recover"` a cut link is still waited for, three more deadlines. It has no case |
| K61 | **Partly open** | `ctrl_c_stops_a_function_that_waits_to_enter_a_with_block` |
| K62 | **Open** | `a_write_of_one_chunk_for_each_worker_passes_two_shards`, `an_all_to_all_of_tiny_shards_among_hundreds_of_workers_passes_the_floor` |
| K63 | Impossible | The source that is kept and the result are two shards by themselves. We measured 2.02, for shards of 69 MiB. The row's other half stands, as a stated limit: a dry run of `eigvals` gathers 0.90 GiB, and refuses 1.07 |
| K64 | Fixed | `a_long_window_over_spilled_maps_needs_the_pager_on_an_older_kernel` |
| K65 | Fixed | `interpolation_by_scipy_keeps_to_the_limit` |
| K66 | Fixed | `values_can_be_assigned_at_two_points_of_a_spilled_array` |
| K67 | Fixed | `qr_of_a_wide_block_stays_within_a_tiny_limit` |
| K68 | Fixed | `huge_chunks_in_fortran_order_stay_within_the_limit` |
| K69 | **Open** | `a_large_chunk_is_refused_under_a_tiny_limit` |
| K70 | Not reproduced | The seed fails only with two private thresholds. Sixteen public variants held |
| K71 | **Open** | `a_product_computes_a_formula_of_maps_with_long_rows_about_once` |
| K72 | **Open** | `an_all_to_all_of_small_shards_moves_each_byte_once` |
| K73 | **Open** | `lagged_products_send_several_times_what_one_move_would`. The same four are still over their bounds. A fifth passed the benchmark's time limit on busy cores, and has no figure |
| K74 | Breaks no promise | The whole job at 32x8x362x360, on 2 by 2 with half a shard, spilled 15.0 ensembles, and 14.5 at 1df7273. The first to be spilled is now the loaded input. Each ran once, on busy cores, so the times say nothing |
| K75 | **Open** | `a_delayed_write_that_was_killed_as_it_cleared_a_store_can_be_run_again`, `a_script_that_was_killed_elsewhere_as_it_deleted_metadata_blocks_nobody` |
| K76 | Fixed | `exactly_one_chunk_can_be_assigned_to_a_zarr_array` |
| K77 | Limit | By reading only: chunks are published one at a time, so a write that is cut off leaves each old or right, as P54 says. docs/data.md names the targets with no draft |
| K78 | Fixed | `a_write_to_a_group_that_is_being_replaced_in_a_bucket_says_so` |
| K79 | Fixed | `a_coordinate_that_an_append_has_filled_does_not_stop_a_delayed_write` |
| K80 | **Open** | `a_delayed_write_that_succeeds_does_not_raise_the_error_of_a_persisted_one_again` |
| K81 | Fixed | `ranks_may_take_turns_at_lines_with_two_collectives_each` |
| K82 | **Open** | `magnitude_of_a_quantity_of_another_registry_can_be_used` |
| K83 | Fixed | `a_data_array_on_another_mesh_than_the_default_can_be_filled` |
| K84 | Fixed | `arithmetic_raises_with_over_32_dimensions`, `case_when_raises_for_a_scalar_of_another_dtype`, `power_raises_for_exponents_that_where_leaves_out` |
| K85 | A stated limit | It raises `PlanError`, and docs/explain.md says to use `skerry explain` |
| K86 | **Open** | `a_warning_inside_the_map_of_pandas_names_the_script` |
| S1 | Fixed | `three_faults_undo_a_removal` |
| S2 | Fixed | `lists_in_different_orders_leave_nobody_to_repair`, `pins_of_a_live_reader_lapse_while_the_servers_are_down` |
| S3 | Fixed | `salvage_chooses_other_voters_and_misses_their_pins` |
| S4 | Fixed | `blank_file_system_in_the_stores_place_passes_for_a_deleted_store`, `job_that_starts_during_a_restore_is_told_that_nothing_is_saved` |
| S5 | Not reproduced | 30 tries |
| S6 | Fixed | `verify_passes_a_removal_that_only_one_disk_has`, `verify_says_lost_for_drives_that_are_only_not_mounted` |
| S7 | Fixed | `repair_copies_what_a_restarting_machine_has` |
| S8 | Not reproduced | 60 combinations of modes and engines |
| S9 | Fixed | `a_write_through_a_cache_gives_its_other_readers_no_blanks` |
| S10 | Not reproduced | 182 runs with damaged spill raised, or were right |
| S11 | Fixed | `product_of_integers_by_group_wraps_where_flox_uses_floats` |
| S12 | Not reproduced | `Timestamp` and `Period` give whole arrays, and `NA` raises |
| S13 | Fixed | `new_values_do_not_get_the_scalar_coordinate_that_xarray_has_cached` |
| S14 | Fixed | `a_join_of_two_views_holds_more_than_its_plan` |
| S15 | Not reproduced | Five OpenBLAS kernels, all on one processor |
| S16 | Fixed | `step_whose_audit_outlasts_its_job_is_tried_in_job_after_job` |
| S17 | Not reproduced | A model tester tried it |
| S18 | Fixed | `writes_to_a_streamed_array_take_ever_longer` |
| S19 | Not reproduced | After d3b1a16e, two scripts each saved one name 40 times at once, on busy cores. None raised, and the slowest took 1.6 s |
| S20 | Not reproduced | Ten of the twelve possible tests [passed eight times each](suspects-store.md) on 3.13, and [two recoveries on Ray](suspects-waiting.md) took 7 and 9 s. Those tries are from before 444eece |
| S21 | Breaks no promise | By the record: 23 of 24 cores were booked, and the probe needed three. It raised at its own `queue_timeout`, as P88 says |
| S22 | Not reproduced | The run for S23 had four agents, and lost none. The stopped drivers were not tried for their own sake, and no cause is known |
| S23 | Not reproduced | After d3b1a16e, 16 workers on four stand-in machines shared one core with other tests, at `deadline=2`. They ran 3,392 turns in 150 s with no false alarm. It was one run |
| S24 | Fixed | `checkpoint_before_a_time_limit_is_tried_only_once`, `mesh_whose_job_was_forgotten_cancels_the_users_next_job` |
| S25 | Breaks no promise | By reading only. The sender is a worker of the same mesh and account, and the address is in its own memory. The length and the place to copy to are the receiver's, and an unmapped address raises `OSError` |
| S26 | Breaks no promise | By reading only. P97 is about a server's links, calls and memory. In that run all shared five busy cores, and docs/own-disks.md excepts processors. It has not been timed with cores to spare |
