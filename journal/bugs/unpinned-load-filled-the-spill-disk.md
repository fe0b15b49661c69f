# A load with no pin filled the spill disk

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

One row was wanted of a large array in a read-only store. All of it was read and spilled, and later work was refused.

## Cause

The fix of [a load that lost its version](unpinned-load-lost-its-version.md) read whatever could be kept, on disk too.

## Fix

It reads at once only what fits in a quarter of the free memory, where it gives way to later work. Anything larger stays lazy.

## Cost

A larger array raises `StoreError` if its version goes before it is read.

## Tests

- `tests/io/store/cases_moves_and_copies.py`: `load_from_a_read_only_store_leaves_the_spill_disk_to_work_that_needs_it`
