# Reader goes on fetching a version that is no longer shared

Kind: security. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

K32. P67. Plain use; docs/own-disks.md admits it as a limit.

Bob loads Ann's array, but has no room to keep it, and reads nothing. She stops sharing it.
Expected: the disks now refuse him. Got: he reads all of it from them.

Cause: the tickets of `Guard._ticket` in io/store/disks/guard.py never lapse.

## Fix

A ticket names the list of readers by which it was given. `share` gives the new list to every disk, as those with no vote have no records, and each pass of repair gives it to any that missed it. A disk refuses a ticket if it has a later list without its holder. Removing a name, or saving it anew, withdraws nothing, so P46 holds. Tickets that lapse with time were rejected, since workers could not renew them.

## Cost

A server reads one more small file for each request on another person's save. A disk that was cut off during `share` serves its chunks until the next pass of repair.

## Tests

`tests/cluster/cases_sites.py`: `reader_goes_on_fetching_a_version_that_is_no_longer_shared`.
