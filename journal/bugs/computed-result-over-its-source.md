# A computed result that replaced its source had no copy

Kind: promise. State: fixed.

Found by a model tester of the core.

## How it showed

After `to_zarr(x, its_source, overwrite=True)`, a lost worker cost `x`, if `x` or its operand had been computed before the write. The file was right.

## Cause

The search for the source stopped at stored values. That tells what the write will read, but not what a recovery would.

## Fix

`sinks.computed_from` finds the stored values behind `x` whose lineage reads the target, and those are persisted. `x` itself may be too large to hold.

## Cost

A checkpoint of each, and a walk of the lineage at every write with `overwrite=True`.

## Tests

In `tests/io/formats/cases_persisted_views.py`: `result_that_replaced_its_source_is_recovered_though_it_was_read_first` and `result_that_replaced_its_source_is_recovered_though_its_operand_was_read_first`.
