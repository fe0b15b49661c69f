# Saves wait while an empty disk is given its records

Kind: hang. State: open.

Found by a model tester.

## How it showed

One of three servers was started on an empty drive. With 1,200 names and 10 ms a sync, a save of 72 bytes took 57 s. At 25 ms, two had not returned after 100 s. 444eece waited 81 s.

## Cause

`Voter.install` syncs twice for each name, under the disk's lock. `Access.ready` has every save run `membership.change` until each member that answers can vote, and those rounds raise the epoch again and again.

## Fix

None has been tried. To save beside a member that is still being filled would change the protocol, so the model checker must come first.

## Still failing

`small_saves_go_on_while_an_empty_disk_is_given_its_records`, in `tests/io/store/cases_refills.py`.
