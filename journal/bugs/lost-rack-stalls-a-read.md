# A read waits for a lost rack's disks one after another

Kind: hang. State: open.

Found by a model tester who wrote none of the library, at bb67c6d8. No fix has been tried yet.

## `a_read_waits_for_the_disks_of_a_lost_rack_one_after_another`

An ordinary fault: a rack falls silent after `sk.load` has returned, and before the workers read. That is what every successor meets when a rack is lost. Every chunk has a sound copy elsewhere.

Expected about the 1 s that it takes with the rack up. Got 17, 9 and 9 s in three runs. At 3 TB, two successors of eight sat idle for 24 and 85 s, and the whole mesh waited with no message.

Cause: `HedgedClient._find_overdue` lets only `hedges` requests be overdue at a time. Once those are all waiting for dead disks, the next has its whole time limit, which is 8 s here and 21 s among hundreds of machines. With that bound taken out, this took 1 s twice, but the bound is what limits the buffers. A successor is also told of no lost disk but its own (`chunks._as_placed`). Writes use the same code.

The case is in `tests/io/store/cases_lost_rack.py`.
