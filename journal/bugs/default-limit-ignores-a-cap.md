# The default `memory_limit` ignores `ulimit -d`

Kind: crash. State: fixed.

Found by a model, as it read [the loosened tests](../loosened-tests.md).

## How it showed

An array that passes the cap fails the mesh with `MemoryError`, where it should have been refused.

## Cause

The default is a share of the machine's memory. It also leaves no room under the cap to spill.

## Fix

Each worker reports its cap. The default limit, or one that reaches the cap, becomes at most three quarters of the lowest. The rest is for code, threads' stacks and spill.

What a worker may yet map would not do: it is divided among all the cores of a machine that never overcommits, and differs from run to run.

## Cost

Arrays that take over three quarters of the cap are spilled or refused, unless you give a `memory_limit` below the cap.

## Tests

In `tests/plan/cases_bounds.py`: `the_default_limit_ignores_a_cap_on_data` and `a_cap_on_data_lowers_any_limit_that_it_leaves_no_room_for`.
The first skipped itself if the limit was near the cap, as it now always is, so that clause has gone.
