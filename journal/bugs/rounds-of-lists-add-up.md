# A load takes 32 s to fail if three disks are silent while one is being added

Kind: promise. State: fixed.

Found by a tester of the order of saves and of lost rosters.

## How it showed

Of five `disks://` servers, one in the URL, one in the old list and the one that was being added were paused. A new mesh's first load or save raised after 32 s, against 24 s at e7555b1.
With the same list everywhere, and one or two disks silent, a save takes about as long as it did.

## Cause

[Each round of asking for lists](old-list-hides-added-disks.md) waits 8 s for a silent server, and the last of those is then given the rest of its deadline.

## Fix

Each server is asked as soon as another has named it, so the waits run side by side.

## Cost

None was found.

## Tests

`tests/io/store/cases_memberships_and_order.py`: `load_fails_in_time_if_three_disks_are_silent_while_one_is_being_added`.
