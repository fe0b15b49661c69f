# A join of two interleaved views holds more than its plan

Kind: promise. State: fixed.

Found by a model tester.

## How it showed

It takes 385 MiB where a dry run predicts 330.

## Cause

`Exchange.reuses` takes a donated source to be freed as fast as the result grows, though each page is read early and late.

## Fix

`_freed` in `passes/liveness.py`. If an exchange sends k views of one buffer, and a large one is flipped or transposed, only the last kth of the result counts as reused. That is the worst that any order can do.

## Cost

Such a join is planned with more memory, even if its views share no pages.

## Tests

`a_join_of_two_views_holds_more_than_its_plan`.
