# A stranger could fail a mesh, or stop the store, with junk sent once

Kind: security. State: fixed.

Found by the outside check of 212931b.

## How it showed

64 links that each sent a TLS hello of 780 kB, cut into records of one byte, kept an agent silent past its
deadline, and a disk server from answering anybody.

## Cause

A handshake took any number of records, and one call of `Acceptor.admit` went through all that every caller
had sent.

## Fix

`_Opening`, which every handshake goes through, allows 32 KiB and 64 steps, which is 32 records. An acceptor
deals with 32 callers at a turn, and drops one who has not finished in 30 s.

## Cost

A true caller who is paused for 30 s in its handshake has to call again, which it does by itself.

## Tests

`tests/cluster/cases_security.py`: `strangers_junk_does_not_fail_a_mesh`,
`strangers_junk_does_not_stop_the_store`. `tests/fuzzing/test_strangers.py`:
`test_a_handshake_that_goes_on_and_on_is_cut_short`,
`test_a_caller_that_never_finishes_its_handshake_is_dropped`.
