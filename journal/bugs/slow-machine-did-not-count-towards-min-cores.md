# A machine that was replaced for being slow did not count towards `min_cores`

Kind: promise. State: fixed.

Found by a model tester, on six real nodes.

## How it showed

A mesh had four machines, two spares and `min_cores=4`. Two machines were starved and replaced, and a third was then switched off. The log said that "the other machines have fewer than min_cores=4", and every worker was restarted, on the two slow machines among others. The answers were right.

## Cause

`Spares.start` turned to the retired machines only if the others had too little memory, and not if they had too few cores.

## Fix

It turns to them in both cases. A trial still never uses one.

## Test

`test_a_machine_that_was_replaced_for_being_slow_stands_in_for_a_lost_one`, in `tests/cluster/test_spares.py`.
