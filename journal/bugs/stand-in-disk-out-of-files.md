# A large mesh's load ran a stand-in disk out of open files

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

A load onto 512 workers raised "the store has stopped answering" under the usual soft limit of 1,024 files.

## Cause

A stand-in disk's server did not raise its soft limit, as agents and nodes do.

## Fix

It does now. A server that reaches the hard limit still does not say so.

## Cost

None.

## Tests

`tests/cluster/cases_scale.py`: `a_stand_in_disk_takes_more_links_than_the_soft_limit_on_files`.
