# Run closes the mesh under a thread if the script ends with sys exit

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P230. The script ends with `sys.exit(0)`, as in `sys.exit(main())`, while its thread has yet
to write. Nothing is written, and the status is 0. A gap in the fix, not a regression.

Cause: in tools/cli/run.py, SystemExit leaves the ExitStack before the look for threads.

## The fix

After `sys.exit`, as after the script's last line, the mesh stays open until its threads have ended. After an error it still closes at once, and the status is 1.

## Tests

`tests/shipping/cases_side_effects.py`: `run_closes_the_mesh_under_a_thread_if_the_script_ends_with_sys_exit`.
