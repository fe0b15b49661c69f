# A purge of old files took the roster, and with it the whole store

Kind: lost. State: fixed.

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

A store of several disks that has lost the roster on every one is refused until `skerry store repair` founds it again (`salvaging.salvage`).
Nobody knows any longer which disks voted, so every known disk must answer, and the new voters start from the records of them all. As many disks must have
records as there will be voters. Only a person can know that no disk has been left out, so jobs and servers never do this by themselves.

## Cost

A commit looks at one file's date, and rewrites that file at most once an hour.

A salvaged store counts as a joined one, as it may have been, so that `skerry-kept/…` keeps its chunks. It [reads a little more](every-head-blank.md), and a mesh on `disks://` that had used it must be opened again.
If a disk has lost its records as well as its roster, the repair is refused, since a save might be missed.

## Tests

`tests/io/store/test_surroundings.py`: the tests of a purge and of a lost roster.
`tests/io/store/test_protocol_model.py`: "two saves, and an only disk that loses its roster".
`tests/io/store/cases_store.py`: `store_of_several_disks_outlives_every_roster`.
`tests/io/store/test_joining.py`: the tests of a salvage. `tests/io/store/test_standalone.py`: `test_a_repair_makes_every_roster_again`.
