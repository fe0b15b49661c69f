# A dry run's block emptied a table, and blanked a GeoTIFF

Kind: lost. State: fixed.

Found by a model tester.

## How it showed, and why

SQLite and GDAL write in C, and had no guard. The block stopped before it had made what they had cleared.

## Fix

[A bare block is refused](../bare-dry-runs.md). Both jobs are harmless under `sk.explain` and `skerry explain`.

## Tests

`dry_runs_block_replaces_a_table_through_pandas` and `a_dry_run_keeps_the_geotiff_of_the_last_real_run`.
