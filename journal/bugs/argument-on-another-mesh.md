# An argument from another mesh swaps answers with a thread

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

`quantile(x, q)` had `q` on a second mesh, which a thread was reading. Each got the other's reply.

## Cause

An operation inside another took no lock, even on another mesh.

## Fix

`Program.visit` takes the other mesh's lock for such a call. If two threads would wait for each other, one is
refused with the usual error about two meshes. Whatever else would send a batch to another mesh without its
lock is refused likewise, at the one place where batches leave.

## Cost

An operation inside another looks for the mesh of its first array. This was not timed.

## Tests

tests/driver/recovery/cases_hangs.py: `argument_from_another_mesh_swaps_answers_with_a_thread`.
tests/driver/recovery/test_caught_failures.py:
`test_threads_that_each_take_an_argument_from_the_others_mesh_do_not_wait_for_ever`.
