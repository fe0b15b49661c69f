# The audit imports a package in a context that is then dropped

Kind: crash. State: open.

Found by a model tester of the rule that refuses a function's touches.

## How it shows, and why

Only a function imports xclim, and its dtype is stated. The audit is then the first to import it in the script, in a copy of the context (`driver/verdicts.py`). xclim sets its options in variables of the context as it is imported, so the script's own later call raises `AttributeError`. It is older than that rule.

## What has been weighed

No fix has been tried. The variables that an audit sets for the first time could be carried back, but it may run on another thread than the script's.

## Tests

`script_may_use_a_package_that_its_function_imported_first`, in `tests/shipping/cases_packages_places.py`.
