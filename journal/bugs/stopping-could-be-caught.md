# A dying or cancelled worker gives a row of NaN

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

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
tile, before anything can be written.

A function could also keep its fallback in a package's cache, which outlives the cancelled work. So the worker reads
the bytecode of the frames that it would unwind, and raises nothing while one of them would swallow the exception. It
tries again as that frame returns or goes round a loop. What a context manager will do cannot be foreseen. If one has
swallowed it, as the exception's traceback shows, that worker refuses every function until it is replaced. To replace
workers after every catch was rejected, since fits under a bare `except:` are common and finished arrays may not be
safe to compute again.

A `finally` may raise another error in the cancellation's place. If that comes out of the function, nothing was swallowed.

The driver breaks into the trial of a function in the same way, and forbears for 5 s. After that, and at once for Ctrl-C, it
traces the frames that it unwinds (`net.catching.insist`). An `except` that would swallow the exception is skipped, and if a context
manager or a `return` does so, it is raised again before the next line. That never happens in a `finally` or at the end of a
`with`. Compiled code that clears it is outside all this. The tracing was tried on Python 3.11, 3.12 and 3.13, and under coverage.py.

## Cost

A function's `finally` blocks no longer run when the mesh fails, as they never did after SIGKILL. A cancellation
waits for the end of a `try` with a bare `except:`, as it does for a call into compiled code. If that is the whole
function, or the body of a `while` loop, the workers are replaced after 10 s.

A function on trial cannot catch Ctrl-C.

## Tests

tests/driver/recovery/cases_hangs.py: `sigterm_to_a_worker_becomes_a_wrong_value`,
`crash_elsewhere_puts_a_wrong_row_in_the_users_file`, `ctrl_c_puts_a_wrong_row_in_the_users_file`.
tests/cluster/cases_clusters.py: `disagreement_fails_the_mesh_though_the_function_catches_it`.
tests/driver/recovery/cases_signals.py: `caught_cancellation_stays_in_a_modules_cache`.
tests/driver/recovery/test_caught_failures.py: the first four, and the last four. tests/net/test_catching.py.
tests/driver/recovery/cases_signals.py: `trial_that_was_broken_into_leaves_a_fallback_in_the_scripts_cache`,
`cleanup_that_fails_after_ctrl_c_leaves_the_workers_usable`. tests/driver/recovery/test_foreign_code.py.

The case on Ctrl-C is a race, which mostly passes without the fix.
`test_a_stand_in_for_a_cancelled_row_never_reaches_the_users_file` is the same without the race.
