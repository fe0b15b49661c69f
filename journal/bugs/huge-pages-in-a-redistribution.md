# A plain redistribution took up to 1.87 shards

Kind: promise. State: fixed.

Found by the outside check of 212931b.

## How it showed

Rows to columns passed the README's 1.5 shards for some sizes. It also made `test_the_memory_bound_holds` fail now and then.

## Cause

The result grows from one front for each sender, and each front takes a whole huge page. Only the fronts of the first phase were counted in deciding whether to use small pages.

## Fix

The fronts of every phase are counted.

`test_three_dimensions_on_an_odd_mesh` also failed by chance, but that test was wrong: it charged the first link's 4.6 MB of cipher code to the
exchange. It now makes the links first, as its neighbours do. Its bounds are the same.

## Cost

Those exchanges use small pages, which take more faults.

## Tests

`tests/plan/cases_bounds.py`: `a_plain_redistribution_passes_one_and_a_half_shards`.
