# A mesh that opened read a bucket's records one at a time

Kind: promise. State: fixed.

Found by a model tester, before any release had it.

## How it showed

A mesh reads every record as it opens, and a store keeps one for every name that it has ever had, its checkpoints' too.
With 1,000 records in an imitation of S3 that was 30 ms away, opening took 41 s. The release before took 0.8 s.

## Cause

`Voter.entries` read them in turn. Only work in the background had waited for that before.

## Fix

A bucket's are read 64 at a time. These are the seconds for that read, on three busy cores that also ran the imitation:

| Store | Before | After |
|---|---|---|
| 1,000 records in a bucket on the loopback | 4.2 | 3.0 |
| The same, 30 ms away | 38.3 | 5.6 |
| 10,000 records in a folder | 0.65 | Not changed |

The imitation's own work is most of what is left. The cost still grows with the names, by one request each.

A listing gives 1,000 records' tags in one request, and a record whose tag has not changed could be read later.
That was not built at first: repair rewrites the record of a save that has died, so a rerun would be refused. [It has been since](../listing-a-bucket.md).

## Tests

`tests/io/store/test_order.py`: `test_a_buckets_records_are_read_together`.
