# A function that writes to a rotating log is refused

Kind: promise. State: open.

Found by a model tester of the rule that refuses a function's touches.

## How it shows, and why

A `RotatingFileHandler` tests for its file at each record, and that counts as a touch. A plain `FileHandler` does not. The tester also saw `pwd.getpwuid` refused for a user with no account, where systemd's module opens `/`.

## What has been weighed

No fix has been tried. The error names `pure=False`, which works.

## Tests

`function_may_write_to_a_rotating_log`, in `tests/shipping/cases_packages_places.py`.
