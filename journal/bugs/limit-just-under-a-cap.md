# A `memory_limit` just under `ulimit -d` failed the mesh

Kind: crash. State: fixed.

Found by a model, as a lead.

## How it showed

With 1020 MiB under a cap of 1024, an array of 1000 MiB failed a worker.

## Cause

[Any limit below the cap was believed](default-limit-ignores-a-cap.md), but an idle worker takes about 70 MiB of it.

## Fix

A limit within 200 MiB of the cap is treated as one that reaches it.

## Cost

Such a limit becomes at most three quarters of the cap.

## Tests

In `tests/plan/cases_bounds.py`: `a_limit_just_under_a_cap_on_data_leaves_room_for_code`.
