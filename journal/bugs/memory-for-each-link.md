# On hundreds of workers, small shards passed the memory bound

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

Sending a shard of 16 MiB to 128 workers took 3 shards. An all-to-all of 8 MiB shards on 512 took 2.7.

## Cause

Each link to another machine kept a sealed record of 256 KiB while its socket was full, or 512 KiB under MPI. And a worker keeps ciphers, queues and pieces
for each peer: 5.7 MiB for 511 of them, even after the array was dropped. Another 4 MiB was the cipher's code, which all of a machine's workers share.

## Fix

A worker's TCP links keep 1 MiB of sealed records between them. One that finds no room keeps none, and seals them again when its socket has room, which
gives the same bytes. Making it wait for another link might have deadlocked. Under MPI, a buffer is on its way to four other machines' workers at a time.

A small shard first went in two hops, which sent up to twice the bytes, and so broke the promise that a worker receives just what it lacks. That pass is gone.
The all-to-all is direct again, and among over 170 workers it keeps little for each peer:

- It goes in about 32 phases, with buffers of a sixteenth of the shard and no floor, into small pages. Links are made a phase at a time.
- A link's queues are lists, as four empty deques took 3 KiB, and a window keeps only its sides.
- Its lists of pieces are dropped when it ends. They had stayed, at over 1 MiB for each shape.

The peak on 512 workers fell from 20.2 MiB to 14.5, of which 7.9 is the shard and 4.2 the cipher's code; two hops took 14.2. It works on a mesh of one axis too.
[Still smaller shards](moves-that-still-hold-two-shards.md) pass the floor.

## Cost

An all-to-all of under 32 MiB a shard among over 170 workers takes more rounds than it did, and lists its pieces each time. With 512 workers on four cores it took
about 30 s, where two hops took 10, as they make a tenth of the links. It has not been timed on a real cluster. A record may be encrypted again each time that its socket fills; that did not show in the time
to replicate 16 MiB over 24 stand-in machines. Under MPI, on four cores, that took 1.6 s in place of 0.5.

## Tests

`tests/cluster/cases_scale.py`: `sending_one_shard_to_many_machines_holds_under_two_shards`, and `an_all_to_all_of_512_workers_holds_under_two_shards`, which runs
only with `--thorough`. `tests/net/test_conformance.py`: `test_a_buffer_that_goes_to_many_machines_is_not_sealed_for_all_at_once`. `tests/net/test_resealing.py`. `tests/plan/test_moves.py`: `test_each_of_hundreds_of_workers_receives_just_what_it_lacks_from_a_few_at_a_time`.
