# The claim on a Zarr store let two writers in, or none

Kind: lost. State: fixed.

Found by the reader who wrote [this review](../readings/writer-fixes.md).

## How it showed

Of 100 jobs that filled regions of one store at S3's latencies, 2 had published after 32 s. Two jobs could publish at
once on a mount whose locks do not reach other machines, or if one named a group in S3 as a store of its own.

## Cause

All who saw another's lease withdrew and tried again, so with many none was ever alone. A lease that was absent whenever
it was read passed for a dead one's, and could be deleted just as it came back. A free `flock` was taken for a dead
holder. A write to a group claimed only the root.

## Fix

The first lease by name stays, and the others wait without one. Only a lease that is there can be silent. A claim's
file says which machine made it, and another machine takes it over only after 20 s of silence. Claims reach down to the
group of the arrays that are written. A writer that takes a claim over puts its own machine's name there, or the next
writer on the dead one's machine would find the lock free and go in beside it. It cannot if it may not write that file.
A writer that woke after that went on publishing over the other's work, and then removed the other's claim. It now looks
before each move whether the claim is still its own, if it has not for a second. Only a move that it had already decided on can land.

## Cost

After a writer is killed as it publishes, the next waits 20 s if it is on another machine. Where locks do not reach, a
writer that is paused for longer than that loses its claim. Those 100 jobs now publish at about two a second.

## Tests

`tests/io/formats/test_crossed_writes.py`: `test_many_jobs_all_get_the_claim_on_distant_objects`,
`test_a_lease_that_had_only_been_withdrawn_is_not_deleted_as_it_comes_back`,
`test_a_claim_holds_where_locks_reach_no_other_machine`, `test_a_group_is_claimed_by_whichever_root_it_is_reached`,
`test_a_claim_that_is_taken_over_names_its_new_machine`, `test_a_file_that_was_linked_in_as_a_claim_is_not_written`.
`tests/io/formats/test_leases.py`: `test_a_writer_whose_claim_on_a_disk_was_taken_over_goes_no_further`.
