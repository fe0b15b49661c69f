# `skerry up` took another's cluster for its own

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

A second one on the same ports said that it was ready. Saves went to the first one's folder.

## Cause

It waited only for as many machines to answer at its address.

## Fix

It refuses ports that stay in use for 10 s. Two that start in the same second can still both pass that.

## Tests

`tests/tools/cli/cases_stores.py`: `up_is_not_ready_if_another_has_its_ports`.
