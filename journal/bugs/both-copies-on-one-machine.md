# Two servers on one machine held both copies

Kind: lost. State: fixed.

Found by the outside check of 212931b.

## How it showed

A machine had a server for each of its drives. When it was lost, so were both copies of some chunks,
and two votes.

## Cause

Disks were told apart by name, and never by host.

## Fix

A `Fleet` knows each disk's machine, by its server's address. Homes are chosen on different
machines, a save copies again whatever went around a slow disk to the same machine, repair and
`verify` count machines, and each machine has one vote. Disks that are all at one address count as
machines, as in `skerry up`. Repair puts an existing store right.

A machine under two addresses would count as two. So a server refuses a list that has two of its own
machine's, unless all are, and a node refuses to start beside one that has the same `--head` and
another address. Containers with networks of their own cannot be told from machines.

## Cost

A machine's second disk has no vote.

## Tests

`tests/io/store/cases_store.py`: `two_servers_on_one_machine_do_not_hold_both_copies`,
`machine_that_is_listed_under_two_addresses_is_refused`, `nodes_of_one_machine_must_share_its_address`.
`tests/io/store/test_risks.py`: `test_copies_that_share_a_machine_are_reported_and_moved_apart`.
`tests/io/store/test_protocol_model.py` has a save beside the end of a machine's second vote.
