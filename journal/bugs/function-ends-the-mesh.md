# A function's `np.seterr` or `MemoryError` ends the mesh

Kind: crash. State: fixed.

Found by the outside check of 212931b.

## How it showed

After a function had called `np.seterr`, unrelated work raised inside a collective. One that asked for far too
much memory, or raised `asyncio.CancelledError`, ended its worker.

## Cause

The function ran in the worker's own context, and only `SystemExit` was turned into an error of its result.

## Fix

NumPy's handling of errors is restored after each call. A `MemoryError`, and any `BaseException` that is not
ours, becomes a `RuntimeError` of that result alone.

## Cost

None.

## Tests

`tests/driver/cases_core.py`: `a_function_that_calls_seterr_ends_the_mesh_later`,
`a_function_that_raises_memory_error_ends_the_mesh`. `tests/api/test_shipping.py`:
`test_a_cancelled_task_inside_a_function_spoils_only_its_result`.
