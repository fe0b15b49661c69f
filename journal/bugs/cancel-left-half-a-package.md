# Ctrl-C left a package half imported on the workers

Kind: wrong. State: fixed.

Found by a tester of the core.

## How it showed

Ctrl-C came in the first second of a mesh's first `interp`. Every later one raised "partially initialized module 'pandas'".
A function with `except Exception: return np.nan` gave NaN instead, with no error. It did not show at 212931b.

## Cause

A worker is not interrupted within an import, but looked for one only as far up the stack as the nearest frame of ours. Our own finder runs beneath every import that a function makes.

## Fix

It looks at the whole stack.

## Cost

A cancel waits for the import, as it was meant to.

## Tests

`tests/chaos/test_cancelling.py`: `test_a_cancel_leaves_no_package_half_imported_on_a_worker`.
