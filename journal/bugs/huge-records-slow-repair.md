# One person's huge records slow repair for everybody

Kind: security. State: fixed.

Found by the reader who wrote [this review](../readings/store-design.md).

## How it showed

On `disks://`, Bob committed 20 records of 15 MB, of names that no listing showed. A repair then took the servers 38 s of processor time, where it had taken 0.4 s.

Records that true saves would make do the same. With eight dicts of 600 arrays from 512 workers (104 MB), on three servers that shared four busy cores, Ann's `ls` took 18 s.
When a disk was emptied, her copies were made again after 56 s, one of her saves took 32 s, and a server took 2.3 GiB. Nothing failed, and nothing was lost.

## Cause

Every listing, repair and change of voters reads all the records on every voter. Repair also went by name, so one person's could come before everybody's.

## Fix

A server refuses a stamp, or a record apart from its arrays, of over 64 KiB. So what is large is a save that `ls` shows under its owner's name, and that `rm --force` removes.
Repair begins with those who have saved least.

The cost of long lists of arrays is still open. A quota low enough to help would refuse true saves, like those above. Leaving the lists undecoded was measured: reading
the 104 MB then takes 0.04 s in place of 2.7. But that only raises the number of records that it takes, and a pass for each person would leave the change of voters,
during which nobody can commit. The lists must be kept apart from the entries that are voted on, in a format that earlier releases could not read.

## Cost

A name cannot be shared with more than some thousands of people, other than by `"*"`.

## Tests

`tests/cluster/cases_security.py`: `one_persons_huge_records_cost_the_others_nothing`, `no_part_of_an_entry_can_be_padded`, and
`one_persons_dicts_of_many_arrays_cost_the_others_nothing`, which is expected to fail. `tests/io/store/test_standalone.py`: `test_nobody_waits_for_the_repair_of_one_who_has_far_more`.

## How it was closed

A record now has only the digest of a manifest, which no listing by another person and no change of voters reads. See [store-format-2.md](../store-format-2.md). The cases above are no longer expected to fail.
