# A few moves still hold two shards

Kind: promise. State: open.

## How it showed

A dry run counts over two shards for a save of one line that was flattened from over 64 parts. By reasoning, and not by measurement, three more pass the bound: a write
in which each writer has only one chunk; `x = x + x.T` of an array that is split both ways, in blocks whose rows have under a page; and an all-to-all of shards of a
few MiB among hundreds of workers, on a mesh of one axis.

## Cause

Planning a slab of a flattened dimension compares every pair of its parts. A chunk must be whole in memory to be encoded. Memory goes back only in
whole pages. And a mesh of one axis has no layout at which [two hops](bug-memory-for-each-link.md) could meet.

## Fix

Slabs were tried for the save, and took 46 s to plan on 512 workers. [Other writes](bug-write-in-other-chunks.md) take plain slices instead, which a
save cannot, as each block has its home. Nothing was tried for the other three.

## Cost

None.

## Tests

Expected to fail, in `tests/plan/cases_bounds.py`: `saving_a_line_that_was_flattened_from_many_parts_holds_a_second_copy`.
