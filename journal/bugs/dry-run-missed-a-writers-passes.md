# A dry run counted one pass over a file where a writer made several

Kind: promise. State: fixed.

Found by the random programs, with seed 71000258.

## How it showed

A program stacked a saved array on itself and wrote it to Zarr under a tight limit. The workers read 96 MB, and its dry run said 63 MB. The values were right. e6a87bc does the same.
For `stack([x, x * 2, x + 1])`, the dry run said one pass, and the workers made 2.8.

## Cause

A result that does not fit is computed as the writer reads it. Its tiles follow the file, along the second dimension. But the writer goes in C order, so it goes through the file once for each member of the stack.
The ledger took every such stage for one pass.

## Fix

`driver/ledger.py` cuts the shard into the blocks that the writer takes in one pass, and adds up the chunks that each needs. A stack of different files is still counted as one pass.

No schedule has changed, and the workers still make those passes. To store the stack instead would spill all of it.

## Cost

A dry run of such a stack of three, on 512 workers, took 1.9 s instead of 0.6 s. The count is a little high, as a worker keeps its last chunk: 3.0 passes against 2.83.
It is low if the writer also cuts the later dimensions into more than 256 blocks in all, or if an exchange reads one edge in several parts. No document promises that this count is exact.

## Tests

`tests/plan/cases_bounds.py`: `a_dry_run_counts_each_pass_of_a_writer_over_a_file`. The program is `tests/programs/wrong/71000258.txt`.
