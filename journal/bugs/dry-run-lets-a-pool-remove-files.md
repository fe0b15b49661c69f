# A dry run lets joblib remove older files

Kind: promise. State: open.

Found by a model tester who wrote none of the library, at bb67c6d8. No fix has been tried yet.

## `dry_run_lets_joblib_remove_older_files`

Plain use: in a dry run's block with `sandbox=False`, a job clears its last output by `os.remove`, through joblib. A spawned pool of `multiprocessing` does the same.

Expected `PlanError`, as for the start of any program. The file was removed, in every run.

Cause: `_STARTS` in driver/old_files.py lists audit events, and these start their processes with none of them. The control has one job, which joblib runs in the script.

The case is in `tests/tools/cases_dry_run_pools.py`.
