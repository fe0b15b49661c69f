# A program that a function started outlives the mesh

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

A model that a function had started ran on after the mesh had failed and closed.

## Cause

The agent signalled only its workers, and its process group was spared once it had ended.

## Fix

The agent adopts orphans, and ends all its descendants before it leaves. If it is killed itself, whoever
started it ends its process group. A program that has left that group survives only in that second case.

## Cost

A function can no longer leave a daemon behind.

## Tests

tests/driver/recovery/cases_hangs.py: `program_that_a_function_started_outlives_the_mesh`.
tests/driver/recovery/test_waiting.py: `test_what_a_function_started_ends_with_the_mesh`.
