# A dying or cancelled worker gives a row of NaN

Kind: wrong. State: partly fixed.

## How it showed

A function with the usual `try: fit() except Exception: return nan` gave NaN, and no error, when its worker
got SIGTERM. When another rank crashed, or Ctrl-C met a bare `except:`, that row was written into the user's
file. A `local_map` function that caught a failed collective ran on for as long as its loop lasted.

## Cause

Each way of stopping a rank was only an exception, raised inside the user's code.

## Fix

On SIGTERM, and on any exception once a collective has begun, the rank tells its agent and ends on the spot.
Nothing is raised. A process that a function forks gets the default action for SIGTERM back.

A cancellation must stay an exception, since the worker lives on. So a stream looks for one again after each
tile, before anything can be written. A function that catches a cancellation with a bare `except:` and keeps
its fallback in a cache of its own is still not seen.

## Cost

A function's `finally` blocks no longer run when the mesh fails, as they never did after SIGKILL.

## Tests

tests/driver/recovery/cases_hangs.py: `sigterm_to_a_worker_becomes_a_wrong_value`,
`crash_elsewhere_puts_a_wrong_row_in_the_users_file`, `ctrl_c_puts_a_wrong_row_in_the_users_file`.
tests/cluster/cases_clusters.py: `disagreement_fails_the_mesh_though_the_function_catches_it`.
tests/driver/recovery/test_caught_failures.py: the first four.
Still open, in tests/driver/recovery/cases_signals.py: `caught_cancellation_stays_in_a_modules_cache`.

The case on Ctrl-C is a race. It also passed six times in six without the fix, on a quiet machine, so it does not prove it.
