# A method of Arrow's cannot be sent after a dry run

Kind: promise. State: fixed.

Found by a model tester, as it tried [a fix](dry-run-let-arrows-file-systems-act.md). It was a regression.

## How it shows, and why

A method is pickled by its name. From the first dry run on, that name is our wrapper's, so a method that was bound earlier is refused.

## Fix

A dry run [no longer patches Arrow](../bare-dry-runs.md).

## Tests

`method_of_arrows_file_system_can_be_sent_after_a_dry_run`, in `tests/shipping/cases_touched_files.py`.
