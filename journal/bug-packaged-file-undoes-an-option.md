# A worker that loads a package's own file undoes the script's option

Kind: wrong. State: partly fixed.

Found by the reader who wrote [this review](reading-openings-and-buffers.md).

## How it showed

A package loads a table that comes with it when first needed, and the loader also sets `scale = 1`. The script had used it and then set `scale = 3`. A worker's first call used 1, with no error. 212931b does the same.

## Cause

A path into an installation is never sent, so the worker loads again. [The check of openings](bug-option-taken-for-a-note.md) compares only the path for such a file (`_compared` in `ops/shipping/settings.py`).

## Fix

Whatever the loader sets to a constant, a global that is named in capitals or one of its arguments, and no other code that the function reaches writes to, is compared too. So this function is refused.
Values that the loader works out are not, as that would refuse [any loader that notes the time](bug-opening-refused-needlessly.md). They fall under [the bug of options](bug-options-set-at-import.md).

## What is left

The option is still undone if the class also has a setter for it and the function's sample does not show the difference, if it is assigned as part of a tuple, or if the guard assigns it and not the loader.
To compare all that the opening writes is the general check, and that refuses loaders that keep a count or a time. It was not tried for setters alone: each value that is compared adds to the cost below.

## Cost

A function is refused needlessly if it has the file loaded and then sets that option itself, once the script has called it too. That ran at 212931b.

## Tests

`tests/api/cases_shipping.py`: `loading_a_packaged_file_on_a_worker_does_not_undo_another_option`, `loading_a_packaged_file_does_not_put_back_an_arguments_default`,
`loading_a_packaged_file_does_not_put_back_a_named_constant`, and `loading_a_packaged_file_does_not_undo_an_option_that_has_a_setter`, which is expected to fail.
