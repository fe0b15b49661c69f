# A removed name's empty folder kept a later save from opening as Zarr

Kind: promise. State: fixed.

Found by a tester of the operator's tools.

## How it showed

Once `run/a` had been removed, a save called `run` did not open at `<store>/run`. 212931b does the same.

## Cause

The removal left the folder `run`, and a link never replaces anything but a link.

## Fix

Removing a link also removes the folders that it leaves empty. A save whose folder goes just then makes it again.
An empty folder is still never replaced by a link, as somebody may have made it for files of their own.

## Cost

A folder that you made yourself goes too, if the last thing in it was a link. One that an earlier release has left must be removed by hand.

## Tests

`tests/io/store/test_surroundings.py`: `test_a_removed_name_leaves_no_folder_in_the_way_of_a_shorter_one`.
`access_list_shares_a_store_with_an_account_outside_the_group` listed the folder of two removed names, to see that it was empty. It now requires that the folder has gone.
