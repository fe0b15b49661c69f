# Work on a sound spill disk fails, or passes the limit

Kind: crash. State: fixed.

Found by the reader who wrote [this review](../readings/memory-again.md).

## How it showed

These came with [the shield](spill-damaged-meanwhile.md). Under `ulimit -d`, a function whose result was on disk raised `MemoryError`.
A step that ended with no descriptor free lost what it had written, and blamed the disk. And a histogram of 16 million bins grew a worker by 112 MiB under a limit of 16.

## Cause

All of a private mapping counts against a cap on data, and against the whole machine's memory if that never overcommits. A shield was put up whenever it would just fit.
The table of pages was opened anew for each write-back. And the pager cannot drop the pages of a shielded operand, while the histogram searched all of its edges in one call.

## Fix

A shield must leave room under the cap for the worker's whole limit, and on a machine that never overcommits there must be as much for a worker on every core. The table of pages stays open.
A histogram searches its edges a few MiB at a time.

## Cost

One descriptor for each worker that spills. Where there is now no shield, damage during a step can be missed.

## Tests

`tests/io/formats/test_spill.py`: `test_spill_does_not_use_up_a_cap_on_data` and `test_a_histogram_keeps_to_the_limit_though_its_edges_are_on_disk`.
`tests/io/cases_disks.py`: `spill_keeps_what_a_step_has_written_though_no_descriptor_is_free`.
No machine that never overcommits was tried, since that setting is not a test's to change.
