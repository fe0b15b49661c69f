# The refusal of a large block advised cutting the core axis

Kind: promise. State: fixed.

Found by a model tester of [the change that caused it](../shown-blocks.md). No release had it.

`sk.apply_gufunc(..., axis=0)` on an archive advised `.rechunk({0: 7})`, which is time, and did so again afterwards. The axes were numbered after the core ones had been moved to the end. They are now those of the operand with the most dimensions.

`tests/integrations/test_shown_blocks.py`: `test_the_advice_names_the_operands_own_axes`.
