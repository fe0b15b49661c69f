# On hundreds of workers, small shards passed the memory bound

Kind: promise. State: fixed.

## How it showed

Sending a shard of 16 MiB to 128 workers took 3 shards. An all-to-all of 8 MiB shards on 512 took 2.7.

## Cause

Each link to another machine kept a sealed record of 256 KiB while its socket was full, or 512 KiB under MPI. And a worker keeps ciphers, queues and pieces
for each peer: 5.7 MiB for 511 of them, even after the array was dropped. Another 4 MiB was the cipher's code, which all of a machine's workers share.

## Fix

A worker's TCP links keep 1 MiB of sealed records between them. One that finds no room keeps none, and seals them again when its socket has room, which
gives the same bytes. Making it wait for another link might have deadlocked. Under MPI, a buffer is on its way to four other machines' workers at a time.

The pass `hops` sends a small shard to over 170 peers in two hops, each along some of the mesh's axes, so that a worker of 16 x 32 has about 60. It is
not in `route`, whose prices decide placements, and so bits. The peak fell from 20.2 MiB to 14.2, with the cipher's code, and nothing else stays. A mesh of one axis has no such stop
on the way, and sorts, takes and partial sums still link every pair of their workers, at about 11 KiB a peer.

## Cost

Two hops send up to twice the bytes that a worker lacks, for shards of under 48 MiB on 512 workers, which docs/memory.md now says. On four cores that move took
10 s in place of 47, as it makes a tenth of the links. A record may be encrypted again each time that its socket fills; that did not show in the time
to replicate 16 MiB over 24 stand-in machines. Under MPI, on four cores, that took 1.6 s in place of 0.5.

## Tests

`tests/cluster/cases_scale.py`: `sending_one_shard_to_many_machines_holds_under_two_shards`, and `an_all_to_all_of_512_workers_holds_under_two_shards`, which runs
only with `--thorough`. `tests/net/test_conformance.py`: `test_a_buffer_that_goes_to_many_machines_is_not_sealed_for_all_at_once`. `tests/plan/test_moves.py`: the two on hops.
