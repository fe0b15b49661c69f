# Options that a module sets in an installed package do not reach the workers

Kind: wrong. State: partly fixed.

## How it showed

A module called `scipy.special.seterr` or `zarr.config.set` as it was imported, and its function then ran with the
defaults. That was right at 212931b.

## Cause

Workers [stopped importing modules for their effects](bug-module-run-again.md), and such options can be neither sent nor compared.

## Fix

The driver reads each module's top level, and the user's functions that this calls, for statements that act on an
installed package: an assignment into it, a call that is named like a setter, or a call whose result is thrown away. A
worker runs the source as far as the last of those, once, under the guard that keeps an import harmless. If a statement
hands over the user's code, all of the module is run, and that copy gets the driver's plain globals. The function itself
still goes by value. Filters of warnings are simply sent, whoever set them.

What is left is as at 212931b. An option that the script itself sets is not seen, nor is one that it changes back. Running
the script's first lines again was ruled out, as scripts are not written to be imported, and a notebook has no such lines.
The reading goes by names, so it misses a setter that is named like none and whose result is kept. It reads the file as it
is when a function is first applied.

## Cost

Reading the 288 modules of our own tests takes 1.6 s, once, and 0.7 ms for each later function. A module that would
overwrite a file, or that fails on a worker, before it has set its options is refused. A filter that makes warnings errors now
does so on workers too.

## Tests

`tests/api/test_options_set_at_import.py`. `tests/api/cases_shipping.py`, as a known bug:
`option_that_the_script_sets_in_c_holds_on_workers`.
