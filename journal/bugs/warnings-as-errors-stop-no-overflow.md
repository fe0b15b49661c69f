# A filter that turns warnings into errors stops no overflow

Kind: wrong. State: open.

Found by the study of the known bugs.

## How it shows, and why

Under `-W error`, NumPy stops a script at an overflow. Workers give no such warnings, so the script goes on with infinity.

## What has been weighed

[The refusal that `np.errstate` has](errstate-was-ignored.md) would serve, and was not built. It would refuse all arithmetic in any test suite that runs with `-W error`, and wherever a package sets such a filter round its own work. Every listed package would have to be tried first.

## Tests

`overflow_stops_a_script_that_turns_warnings_into_errors`, in `tests/shipping/cases_left_open.py`.
