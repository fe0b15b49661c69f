# What a function printed never reached the log

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

Nothing that a function printed was in the job's log, or in a batch script's standard error.

## Cause

Python buffers output to a pipe or a file, and workers are killed when the mesh closes.

## Fix

Workers write each line as it ends. Text with no end of line, and C's own buffers, can still be lost.

## Cost

One system call for each line that is printed.

## Tests

`tests/cluster/cases_clusters.py`: `what_a_function_prints_reaches_the_log`.
