# A read waited for a lost rack's disks one after another

Kind: hang. State: fixed.

Found by a model tester who wrote none of the library, at bb67c6d8.

## How it showed

A rack fell silent after `sk.load` had returned, and before the workers read. That is what every successor meets when a rack is lost. Every chunk had a sound copy elsewhere.
A read of 1 s took 17, 9 and 9. At 3 TB, two successors of eight sat idle for 24 and 85 s, and the whole mesh waited with no message.

## Cause

`HedgedClient` lets only so many requests be overdue at a time, since each has a buffer. Once those were all waiting for dead disks, the next had its whole time limit, which is 8 s here and 21 s among hundreds of machines.
Writes used the same code. A successor was told of no lost disk but its own, and one that repeated a save listed its peers' folders with no hedge at all.

## The fix

A silent request starts a roll call, and the disks that miss it use up no hedges. [The design entry](../lost-racks.md) has the rule, the options and the costs.
A successor asks last the disks of all the machines that the driver doubts. A warning names a rank that keeps the mesh waiting while its load or save gets nowhere.

## Tests

`a_read_waits_for_the_disks_of_a_lost_rack_one_after_another` in `tests/io/store/cases_lost_rack.py`, `tests/io/store/test_hedged_client.py`, `tests/cluster/test_holdups.py`,
and `test_a_successor_is_told_of_the_disks_that_were_lost_with_its_own` in `tests/driver/recovery/test_replacements.py`.
