# A method of Arrow's cannot be sent after a dry run

Kind: promise. State: open.

Found by a model tester, as it tried [a fix](dry-run-let-arrows-file-systems-act.md). It is a regression, and that fix stays because its bug was worse.

## How it shows, and why

A method is pickled by its name. From the first dry run on, that name is our wrapper's, so a method that was bound earlier is refused. No fix has been tried.

## Still failing

`method_of_arrows_file_system_can_be_sent_after_a_dry_run`, in `tests/shipping/cases_touched_files.py`.
