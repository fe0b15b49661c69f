# If every listed head is blank and the old machines are off, a second store is founded

Kind: lost. State: open.

## How it showed

The only head got a new disk, and started with a new machine while the old one was off. A load said
that nothing was saved, and a save founded a second store. When the old machine joined, nothing loaded.
No file is removed, and each store loads again once the other's disks are taken away.

With several heads listed, all of them blank, it takes no save: the head founds the store by itself.
212931b waited for a save, so there it is worse than it was.

## Cause

Nothing that is running has ever seen the store. Its disks, options and messages are those of a new
cluster, so no rule that lets a new cluster begin by itself can refuse this one.

## Fix

None; these were weighed, and not built. A mark beside the secret would be lost with the head's disk,
and would refuse whoever empties a cluster on purpose. Noting that all heads were seen, in place of
founding, would let both sides of a cut found a store. It needs a command that founds a store, which
every new cluster would have to run. The error now says which disks belong together.

To stay clear of it, start an old machine before a second blank one.

## Cost

None.

## Tests

`tests/cluster/cases_heads.py`: `blank_machines_that_include_every_head_found_no_second_store`, which is
expected to fail. `tests/io/store/test_one_store.py`: `test_disks_of_two_stores_are_named_by_store`.
