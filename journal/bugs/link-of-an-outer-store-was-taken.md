# A store within another took over the outer one's link

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

The store `lab` had the name `ann/result`. A save of `result` in the store `lab/ann` then made other programs read its array there.

## Cause

A link was taken for the store's own if its target contained `.skerry/versions/`, after as many `../` as ours would have. The outer store's link has one more.

## Fix

The target must begin that way.

## Tests

`tests/io/store/cases_backups.py`: `save_takes_over_the_link_of_the_store_around_it`.
