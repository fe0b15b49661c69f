# After Ctrl-C, reading one array first left no room to make another again

Kind: lost. State: fixed.

Found by a model tester, with random loops over two fields under a tight limit.

## How it showed

With `spill=False`, a cancellation undid `a` and `b`, where `b` came from an earlier `a`. Once `a` had been read, every read of `b` raised `PlanError`, even after `recover()` or `release()`. It was new with [the remaking by batches](cancelled-state-did-not-fit-again.md).

## Cause

The earlier `a` was stored on the way, and stayed because the pending `b` held it. It could not give way, since it was older than the script's last `wait()`, although the copy that had been waited for was long gone.

## Fix

A value that is made again on the way to another counts as made then, so only a later wait keeps it.

## Tests

Both cases of `tests/driver/recovery/cases_order_of_reads.py`.
