# After a cancellation, disks that are only away pass for a lost array

Kind: promise. State: open.

Found by `make history`, in the world `rivals` with seed 820115. 12385896 has the same code.

## How it showed, and why

A persisted array's file was gone, work was cancelled, and all three machines were then switched off. Reading the array raised `PlanError`, and said that it "cannot be done again".
A refusal is proper, but it should be a `StoreError`. The same read gave the right values once the disks were back, so nothing was lost.

`_fetch_for`, in `driver/recovery/gaps.py`, keeps only the text of each reason, and raises them all alike. No fix has been tried, as it was found after the library's last change.

## Still failing

`disks_that_are_only_away_give_a_store_error_after_a_cancellation`, in `tests/driver/recovery/cases_cancelled_reads.py`.
