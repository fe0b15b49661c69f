# A mesh queued on an idle cluster after the head's clock went back

Kind: hang. State: fixed.

Found by a model tester.

## How it showed

The head's clock went back an hour while a mesh waited for another's cores. It did not start when they were free.

## Cause

Ray seems to time its next try at a pending group by the calendar, and a group was made anew only if its shape changed.

## Fix

A group that has had room for 10 s, by both our count and Ray's, is made anew. That is the cost of such a step.

By reading, the order of turns still goes by the calendar, so meshes that come after the step count as older, and a loan is recalled late. That has no case.

## Tests

`tests/cluster/cases_clocks.py`: `queueing_mesh_starts_though_the_heads_clock_is_set_back` (long).
