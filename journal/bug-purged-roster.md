# A purge of old files took the roster, and with it the whole store

Kind: lost. State: partly fixed.

Found by a tester of the operator's tools.

## How it showed

A scratch area removed the files that had not changed for 30 days. That took only `records/roster`, but then even that day's saves could not be loaded.
Nothing could be saved either, and `repair` refused as all else did.

## Cause

The roster was written only when it changed, so it was always the store's oldest file. A store with chunks and no roster was refused, since with several disks nobody could
tell which had voted.

## Fix

A disk that accepts a record writes its roster again, if that is over an hour old. So on every kind of store, the roster is about as new as the newest save.

A folder or a bucket is one disk, which has every record. A save, a load or a command that finds its roster missing or damaged founds it again, by the usual change of roster, which keeps the records,
and logs a warning. The model checker has that fault now. No format or message has changed.

## What is left

A store of several disks that has lost the roster on every one is still refused, and is now told to restore them. That is more than one disk failing at once, and founding
it again could choose voters that lack a commit.

## Cost

A commit looks at one file's date, and rewrites that file at most once an hour.

## Tests

`tests/io/store/test_surroundings.py`: the tests of a purge and of a lost roster.
`tests/io/store/test_protocol_model.py`: "two saves, and an only disk that loses its roster".
`tests/io/store/cases_store.py`: `store_of_several_disks_outlives_every_roster`, which is expected to fail.
