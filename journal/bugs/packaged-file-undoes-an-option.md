# A worker that loads a package's own file undoes the script's option

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](../readings/openings-and-buffers.md).

## How it showed

A package loads a table that comes with it when first needed, and the loader also sets `scale = 1`. The script had used it and then set `scale = 3`. A worker's first call used 1, with no error. 212931b does the same.

## Cause

A path into an installation is never sent, so the worker loads again. [The check of openings](option-taken-for-a-note.md) compares only the path for such a file (`_compared` in `ops/shipping/settings.py`).

## Fix

Whatever the loader sets to a constant, a global that is named in capitals or one of its arguments, and no other code that the function reaches writes to, is compared too. So this function is refused.
Values that the loader works out are not, as that would refuse [any loader that notes the time](opening-refused-needlessly.md). They fall under [the bug of options](options-set-at-import.md).

A constant is also compared if it is assigned in a tuple or a chain, by the guard, or by a helper, provided that other code reads it and the function's own code does not name it.
An attribute that has a setter was taken for a flag, and never sent. Now it is sent and compared if the setter does nothing else, neither the package nor the function names that setter, and the package never assigns that value itself.

Without the last condition, two sound packages failed, as a worker was told `state = "open"` and had no connection. Without the test for a reader, a function that never used the option was refused.
So did one whose getter, inner function or base class [assigned that state](../readings/replaced-values.md), and now all the code that is reached is read for it.
With both, 14 of 15 shapes of loader that lose an option are refused, where 2 were. No sound function among them is newly refused, nor any of 14 loaders that keep a time, a count, a cache or a state.

## What is left

The option is still undone, if the function's sample does not show it, in these cases: the loader works the value out, the setter does more than set, the option is a `bool` with a setter, or the function's own code names the option or its setter.
So is one whose loader opens something that is no packaged file, under a constant name. To compare all that an opening writes is the general check, and that refuses loaders that keep a count or a time.

## Cost

A function is refused needlessly if the script has changed an option that the loader plainly resets, and the function sets that option itself after loading, or never reads it. That ran at 212931b.
To let it pass would give a wrong answer to one that reads the option before it sets it, or that reads a table which the loader has scaled by it.

## Tests

`tests/api/test_replaced_values.py`. In `tests/api/cases_shipping.py`: `loading_a_packaged_file_on_a_worker_does_not_undo_another_option`, `loading_a_packaged_file_does_not_put_back_an_arguments_default`,
`loading_a_packaged_file_does_not_put_back_a_named_constant` and `loading_a_packaged_file_does_not_undo_an_option_that_has_a_setter`.
Expected to fail: `loading_a_packaged_file_does_not_undo_an_option_that_it_works_out` and `function_may_set_an_option_after_a_packaged_file_is_loaded`.

## How it was closed

[A package's state is no longer copied](../declared-imports.md). An undeclared package is refused, and a declared one gets its state from `setup`. The scenarios are now in `tests/api/shipping/states_of_packages.py`.
