# A dry run's block destroyed files through programs and Arrow

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

`rm -r` cleared an output that the block never made again. So did a `ParquetWriter` on "~/...", and "delete_matching".

## Cause

The guard heard nothing of programs or of Arrow's datasets, and took Arrow's paths literally.

## Fix

Starting a program raises, unless it is our own helper or one of six queries of the machine. The first version refused those too, so `find_library` found nothing. Arrow's paths are resolved as Arrow does, and its writers of datasets, Feather and IPC report as well. Its writers of CSV and ORC and its `OSFile` still do not.

The cost: a block that runs a harmless program must do so outside, or use `sk.explain`.

## Tests

`dry_runs_block_destroys_older_parquet_files`, `program_started_in_a_dry_runs_block_removes_the_old_result`, `tests/tools/test_dry_runs.py`.

## Since

The guards for other libraries have gone, as [a bare block is now refused](../bare-dry-runs.md).
