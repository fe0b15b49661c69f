# The folder of `skerry up` cannot be opened by itself

Kind: promise. State: open.

Found by a model tester.

## How it showed

`verify` of its backup said that no disk answered.

## Cause

`skerry up` names the disk in `machine-0` `local-0`, and a folder's stand-ins are named after their folders.

## Fix

No code was tried.

## Tests

`tests/tools/cli/cases_stores.py`: `backup_of_the_store_of_skerry_up_passes_its_check`.
