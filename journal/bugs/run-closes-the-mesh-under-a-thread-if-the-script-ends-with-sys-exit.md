# Run closes the mesh under a thread if the script ends with sys exit

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P230. The script ends with `sys.exit(0)`, as in `sys.exit(main())`, while its thread has yet
to write. Nothing is written, and the status is 0. A gap in the fix, not a regression.

Cause: in tools/cli/run.py, SystemExit leaves the ExitStack before the look for threads.

## The fix

After `sys.exit(0)` or `sys.exit()`, the mesh stays open until the script's threads have ended, and pending work is not waited for. After any other status it closes at once, as after an error, and that status is kept.

The first fix (2843a582) called `mesh.wait()` after any `sys.exit`. A second model tester found that, beside an idle thread pool, a handler of SIGTERM then ran all pending work first, and a failed mesh turned the script's status into 1.

## Tests

`tests/shipping/cases_side_effects.py`: `run_closes_the_mesh_under_a_thread_if_the_script_ends_with_sys_exit`,
`run_abandons_its_work_when_the_script_exits_with_a_failure`, `run_abandons_its_work_when_the_script_exits_with_success` and `run_keeps_the_status_of_a_script_that_exits_after_a_lost_worker`.
