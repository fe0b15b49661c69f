# Each round of a halo decoded a file again, and a dry run did not count it

Kind: promise. State: fixed.

Found by the random programs, as seed 8101089. 1df7273 has it too.

## How it showed

A dry run predicted 73,728 bytes read, and the workers counted 116,736. A roll of a transposed file of 64 MiB, under a limit of 30, read it 8.7 times where 1.75 were predicted.

## Cause

A large halo goes in several rounds, each of which took the next stretch of every piece in C order. If the file is read along another dimension, each round
passed over all of its chunks. And if there are pieces at both ends of the shard, each round goes back to the first, whose chunks have been dropped. The dry run counted each piece once.

## Fix

The rounds of a halo, or of a narrow exchange, now go along the dimension in which its file is read. The dry run follows the rounds one by one, with the chunks that a worker would still hold (`driver/decoding.py`).
Counting alone made the seed's figures equal, but left the work as it was.

Pieces at both ends are still decoded again, 2.75 passes in the test, and that is now predicted. The count can be too high, since a worker may cut thinner tiles than were planned.

## Cost

None was measured. A piece that arrives across its rows takes a buffer, which the exchange's scratch already allowed for.

## Tests

`tests/driver/test_decoding.py`, and `tests/programs/wrong/8101089.txt`.
