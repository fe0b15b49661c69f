# A function that holds a large table hangs the driver

Kind: hang. State: fixed.

Found by the outside check of 212931b.

## How it showed

A function that held 340 MiB was applied to a file too large to keep. After one small read, no operation ever
returned.

## Cause

The lineage counted the arguments of pending nodes, which no checkpoint can free. The errand that bounds it
sent a batch, which queued the errand again.

## Fix

The lineage counts only what can be freed. Each errand runs at most once before an operation.

## Cost

None.

## Tests

tests/driver/recovery/cases_hangs.py: `function_with_a_large_table_hangs_the_driver`.
