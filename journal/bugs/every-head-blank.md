# If every listed head was blank and the old machines were off, two stores hid each other

Kind: lost. State: fixed.

Found by the reader who wrote [this review](../readings/store-fixes.md).

## How it showed

The only head got a new disk, and started with a new machine while the old one was off. A load said
that nothing was saved, and a save founded a second store. When the old machine joined, nothing loaded.
With several heads, all blank, it took no save, as the head founds the store by itself.

## Cause

Nothing that was running had ever seen the store, and two stores that met could only be refused.

## Fix

**A node remembers.** It notes the store's voters outside `--data` (`node/reminder.py`). While its disk is blank the store
is not called new until they have all shown blank disks too. So a cluster that is emptied on purpose begins again by itself.

**Stores that meet are joined** (`protocol/joining.py`), in a cluster alone; elsewhere a stranger's disk is a mistake, and is
still refused. Each store is sealed on all its voters, or all but a few of many. A store that names them as
its ancestors is then installed, and their disks catch up with it as stale ones do. Of a name that both have, the later stamp keeps it, and
the other save gets a record `skerry-kept/<stamp>`, whose chunks stay where they are. A removal never outranks a save that its store has not [inherited](join-lost-a-running-save.md), and
a save keeps the readers that it had in its own store; one that is set aside has none. Guests of `disks://` cannot seal a disk, and that kind never joins.
A disk that has no vote is now told whose it is, so that a second store cannot clear its chunks away.

**What no design can give.** Take run 1, a new cluster, and run 2, in which the same commands start machines that are all new while
an earlier store's machines are off. Every running process has the same files and gets the same messages in both, so it answers the same.
Run 1 must say that nothing is saved, and take saves. So run 2 does, until an old machine answers. For the same reason no message orders a save
in one store against a save in the other. Only the drivers' clocks do, which is why the loser is kept and reported.

The model checker found two faults in the first version. A store that was sealed only on as many disks as a read needs could commit again
if one of them went back in time. And a change of roster could mark voters that had missed its survey as empty, which might leave too few to read
from; that could happen with no join, too. A power cut at each sync found a third: a disk that wrote the winner's record before
the loser's new one forgot the loser.

## Cost

Protocol: one more request, `seal`, and a joined store's name lists its ancestors. Every node must be upgraded before a join, and an earlier
release must not repair or save to a joined store, as it would clear away the chunks of `skerry-kept/…`. Other stores are as they were.
A joined store reads one more record when it clears a version away, and all its records at a mesh's first load of each name.

A cluster that is emptied on purpose, and starts again with the same secret, heads and `--data` but without one of its voters, is refused until
the file that the error names is deleted. While too few of an old store's voters are back to join it, nothing loads, as before; `repair --forget` ends that.

## Tests

`tests/cluster/cases_heads.py`: `blank_machines_that_include_every_head_found_no_second_store`, `second_store_is_joined_to_the_first`.
All of `tests/io/store/test_joining.py`. `tests/io/store/test_protocol_model.py`: five scenarios of a join, and two breakages that they catch.
