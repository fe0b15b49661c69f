# The spread of a large group of singles is wrong near zero

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

A constant had a `std` of 24 `eps` of its mean, and a real spread of under 4 `eps` came out as zero. So did one along a split dimension, of maps of over 262,144 elements.

## Cause

Squares were added one after another, in runs longer than the allowance for their drift, and that allowance
also hid real spreads.

## Fix

Each square is split in two halves, whose sums are exact for nearly equal terms.

## Cost

One more sum by group, if a group, or such a dimension, has over 32 terms. For ten years of daily maps of 720 by 1,440, `std` then plans 59 MiB a worker for 51, and moves half as much again.
The Pangeo analyses, planned at full size on 16 workers, move 989 GiB for 948. All of that is in `std`: 139 GiB for 104 by month, and 24 for 17 along time.

## Tests

tests/api/cases_values.py: `constant_float32_group_has_no_spread_among_many_groups`.
tests/api/test_hard_values.py: `test_a_large_group_of_singles_keeps_a_tiny_spread`, `test_a_long_series_of_large_maps_keeps_a_tiny_spread`.
