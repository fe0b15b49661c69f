# A first import that only loads something is refused

Kind: promise. State: open.

Found by a model tester, as it tried [a fix](made-up-data-led-to-an-import.md). It is a regression, and that fix stays because its bug was worse.

## How it shows, and why

The import reads another module's lazy dataset. xarray keeps the values, which the trial takes for a change. To leave other packages' objects out of the comparison would let a real change to them give a wrong answer.

## Still failing

`first_import_may_read_a_dataset_that_another_module_has_opened`, in `tests/shipping/cases_touched_files.py`.
