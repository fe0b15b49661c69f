# NumPy dropped or replaced what the read of a scalar raised

Kind: wrong. State: fixed.

Found by a tester of the core.

## How it showed

Ctrl-C during `table[x.argmax()][0] = 5` did not stop the script, and `table` was left as it was. And `results[k] = x.mean()` raised "setting an array element with a sequence"
for Ctrl-C or a dead worker, so `except sk.MeshError` did not run and `except ValueError` did. 212931b does the same.

## Cause

NumPy clears any error from `__index__` and tries `__array__`, which gives a copy where an integer gives a view. It puts a `ValueError` in the place of any error from `__float__` or `__bool__`, since our arrays have `__getitem__`.

## Fix

When such a read raises, `catching.keep_from_compiled_code` traces the frame that asked for it, for one event. Unless that is the error's arrival, it raises the error there, or in the `__array__` that NumPy goes on to.

## Cost

None unless the read raises. If the error has to be raised again, Python stops tracing that thread, so a debugger no longer steps through it.

## Tests

`tests/api/cases_values.py`: `an_interruption_is_not_lost_while_numpy_reads_a_scalar_as_an_index` and `an_error_keeps_its_type_while_numpy_stores_a_scalar`.
