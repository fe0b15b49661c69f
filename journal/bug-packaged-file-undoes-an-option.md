# A worker that loads a package's own file undoes the script's option

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](reading-openings-and-buffers.md).

## How it showed

A package loads a table that comes with it when first needed, and the loader also sets `scale = 1`. The script had used it and then set `scale = 3`. A worker's first call used 1, with no error. 212931b does the same.

## Cause

A path into an installation is never sent, so the worker loads again. [The check of openings](bug-option-taken-for-a-note.md) compares only the path for such a file (`_compared` in `ops/shipping/settings.py`).

## Fix

Whatever the loader sets to a constant, and no other code that the function reaches writes to, is compared too. So this function is refused.
Values that the loader works out are not, as that would refuse [any loader that notes the time](bug-opening-refused-needlessly.md). They fall under [the bug of options](bug-options-set-at-import.md).

## Cost

None.

## Tests

`tests/api/cases_shipping.py`: `loading_a_packaged_file_on_a_worker_does_not_undo_another_option`.
