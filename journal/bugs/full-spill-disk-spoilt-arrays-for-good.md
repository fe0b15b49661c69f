# A spill disk that was full for a moment spoilt arrays for good

Kind: lost. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

After the disk had been freed, these still raised `StoreError`: a small running total that had been fused with another array's spill, an array that a failed read had stored, and one of which a row had been written.

## Cause

Each result of the step kept the disk's error, though its lineage could have made it again.

## Fix

That error is now of the kind that workers drop once it has been raised, as for a silent disk of the store. A read that meets it also tries once more at once, since it may be old (`_past_a_full_disk` in driver/data/transfers.py).

I first put the second try in `Program.ask`. But that is also called in the middle of operations whose half-made values cannot be computed again. So a save, a write or `persist()` still raises an old error once.

Cost: a read on a disk that stays full computes twice before it raises.

## Tests

`tests/worker/cases_full_spill.py`.
