# Reader goes on fetching a version that is no longer shared

Kind: security. State: open.

Found by a model tester who wrote none of the library.

## How it shows, and why

K32. P67. Plain use; docs/own-disks.md admits it as a limit.

Bob loads Ann's array, but has no room to keep it, and reads nothing. She stops sharing it.
Expected: the disks now refuse him. Got: he reads all of it from them.

Cause: the tickets of `Guard._ticket` in io/store/disks/guard.py never lapse.

## What has been tried

No fix is in the library.

## Tests

`tests/cluster/cases_sites.py`: `reader_goes_on_fetching_a_version_that_is_no_longer_shared`.
