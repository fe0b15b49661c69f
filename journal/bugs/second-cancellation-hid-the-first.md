# A second cancellation hid that the first had been swallowed

Kind: wrong. State: fixed.

Found by CI, as a chance failure of `test_a_worker_whose_function_swallowed_a_failed_cleanup_runs_no_more`.

## How it showed

A function's `finally` failed as a cancellation passed through it, and an `except` took that error and began on a fallback. The worker should then refuse all functions, since the fallback may have been cached. Once, it went on.

## Cause

The agent signals every 20 ms. A second cancellation that lands in the `except` has the first in its chain, so when it leaves the function both count as having escaped. A fallback that takes a second shows this every time.

The second signal could also land in the test's `finally`, before that had failed. Nothing is swallowed then, and the test was wrong to expect a refusal. CI's output does not say which of the two it met. Seventeen runs of the old test on overloaded cores all passed.

## Fix

No cancellation is raised while an error that has taken the place of one is being handled. The test's cleanup makes no call, so no signal is handled in it.

## Cost

A function that stays in such a handler counts as one that does not stop, and its workers are replaced.

## Tests

That test, in `tests/driver/recovery/test_foreign_code.py`. With a second in the fallback it fails without the fix.
