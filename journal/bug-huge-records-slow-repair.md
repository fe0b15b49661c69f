# One person's huge records slow repair for everybody

Kind: security. State: open.

## How it showed

On `disks://`, Bob committed 20 records of 15 MB. A repair then took the servers 38 s of processor time, where it had taken 0.4 s, and
a copy of Ann's that was deleted had not been made again 30 s later.

## Cause

Every listing and repair reads all the records on every voter, and passes that have no cause are spaced by their cost, up to five minutes.

## Fix

None. A lower limit on one record would refuse large saves that work today, and he could commit more of them. It needs a quota for each person, or
a listing that reads only stamps, and either changes the protocol. Until then, whoever runs the store can find such records by their size, in `records/`.

## Cost

None.

## Tests

`tests/cluster/cases_security.py`: `one_persons_huge_records_cost_the_others_nothing`, which is expected to fail.
