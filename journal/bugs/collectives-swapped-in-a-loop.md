# Collectives that are swapped within a loop go unnoticed

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

Two ranks went through one loop in different orders, and a mean of hundreds was 1.

## Cause

The calls have the same line, shape and dtype, and differ only in their data.

## What has been tried

At first nothing was built, as no check can tell without names. A right program makes just these calls when its ranks mean to add unlike terms, as in a ring where each begins with its own part. To compare the loop's variable would refuse that one.

The case's own function is a right program too, if its author means to add one rank's total to the other's count. The code, the data and the messages are then the same, and 1 is the answer that is wanted. No rule can both return that and refuse it.

## Fix

A collective in a loop must say what it carries, by [a name](../named-collectives.md).

## Tests

`collectives_in_a_loop_are_swapped_with_no_error`.
