# A one-way cut went unreported for as long as the other worker computed

Kind: hang. State: fixed.

Found by the long form of a test.

## How it showed

The long form of `test_a_cut_before_there_is_a_link_while_the_peer_computes`, which has the default deadline, got its error 54 s after the cut.
It passes at 212931b. The short form is over too soon to show it.

## Cause

A worker that waits for a peer with which it has no link yet keeps a silent connection to it, as a probe. Our budget for handshakes made the listener
hang up on that after 30 s. Across a cut in one direction, the hang-up still arrived, and was sent again and again. Each time, the kernel forgot that its own probes had had no answer.

## Fix

A probe that has been hung up on keeps its last verdict, and calls again.

That at first made a false alarm possible. A listener with over 512 callers drops each within a tick, so a probe could keep for good the verdict of its first look,
which comes before any answer can. A hang-up on a call that was still unanswered at the last look now counts as an answer, as the call must have arrived.

## Cost

One more connection every 30 s of such a wait.

## Tests

tests/net/test_probes.py, and the long form of the test above, in tests/cluster/test_faults.py.
