# Python 3.14 hid swapped collectives, and refused lazy annotations

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

Two lines that differed in an index were taken for one. An annotation that only a type checker knew raised `NameError`.

## Cause

Small integers have an instruction of their own. cloudpickle and `inspect.signature` both evaluate annotations; I mended only the first at first.

## Fix

That instruction counts, and annotations that cannot be evaluated go as text.

## Tests

`swapped_collectives_are_noticed_on_python_3_14`, `a_function_may_have_an_annotation_that_only_a_type_checker_knows`.
