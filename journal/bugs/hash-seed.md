# A loop over a set adds one machine's salinity to another's temperature

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

A function that looped over a set of names found another order on each machine, and in each run.

## Cause

Every agent drew its own seed for hashing strings.

## Fix

Every agent of every start is given one seed: the script's `PYTHONHASHSEED` if it has one, or else 0.

## Cost

`AgentSettings` has one more field.

## Tests

`tests/cluster/cases_clusters.py`: `collectives_in_the_order_of_a_set_are_mixed_up_between_machines`.
`tests/api/adapters/cases_adapters.py`: `set_of_names_has_one_order_on_every_machine`.
