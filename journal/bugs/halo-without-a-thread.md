# A stencil fails on a worker that may start no more threads

Kind: crash. State: fixed.

Found by [reading the code](../readings/halos-and-bundles.md). It was shown with a stand-in for the refusal, and not with a real `ulimit -u`.

## How it showed

A stencil with a large halo raised `RuntimeError: can't start new thread`.

## Cause

A stage starts a thread to trade its halo. If that was refused, the error spoilt the result. The worker also went on believing that it had such a thread, and
so stopped telling its agent when it was waiting for a peer.

## Fix

That rank trades and computes in turn, as one that has spilled does. Its messages are the same.

## Tests

`tests/worker/test_fetching.py`: `test_a_rank_that_cannot_start_a_thread_takes_turns`.
