# `verify` called saves lost or at risk that were whole

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

One pause of 12 s made every name on that disk "AT RISK", and made `repair` take its vote. On a busy
machine `verify` listed no name at all, which is very likely the campaign's "eight names not whole".
A pin that was let go while a disk was away came back with it as a "LOST" old version.

## Cause

No answer was taken for no copy. A stand-in's server had 8 s to answer, its imports included. A pin
was believed if any one disk had it.

## Fix

The commands ask a silent disk again for 15 s, and then name it; chunks that only such disks may
have are "NOT ANSWERING", and not "LOST". A stand-in's server says when it has started, and is
waited for while it runs. A pin that a majority of voters lack, on a version that has lost chunks,
was let go: repair removes the rest, and the commands do not count it. Repair does so only if every
disk that may have those chunks has answered. Nor is a record called lost while a voter is away.

## Cost

A command waits 16 s in place of 8 for a machine that is switched off.

## Tests

`tests/io/store/cases_store.py`:
`verify_does_not_call_a_copy_missing_because_its_disk_was_slow_once`,
`stand_in_disks_may_start_slowly`. `tests/cluster/cases_heads.py`:
`verify_does_not_call_lost_a_version_that_nobody_reads`. `tests/io/store/test_risks.py`:
`test_chunks_on_disks_that_do_not_answer_are_not_called_lost`,
`test_a_pin_that_few_voters_have_is_kept_while_its_chunks_are_only_away`,
`test_a_record_is_not_called_lost_while_a_voter_that_may_have_it_is_away`.
