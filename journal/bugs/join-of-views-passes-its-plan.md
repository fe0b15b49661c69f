# A join of two interleaved views holds more than its plan

Kind: promise. State: open.

Found by a model tester.

## How it showed

It takes 385 MiB where a dry run predicts 330.

## Cause

`Exchange.reuses` takes a donated source to be freed as fast as the result grows, though each page is read early and late.

## Fix

None was tried.

## Cost

None.

## Tests

`a_join_of_two_views_holds_more_than_its_plan`.
