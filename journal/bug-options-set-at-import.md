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
worker runs those and [the statements that they may depend on](bug-lines-before-an-option-run-again.md), once, under the guard that
keeps an import harmless. If a statement hands over the user's code, that copy gets the driver's plain globals. The function itself
still goes by value. Filters of warnings are simply sent, whoever set them.

A second reading found three more ways to lose an option, now fixed. A filter for a category of the user's own was dropped
if workers had to import its module. A filter that makes errors of all warnings kept a module with a stray backslash from
being read. And of two modules that set one option, the one that a worker met last prevailed.

One case was right at 212931b and is open: a module sets an option, and further down imports another that sets it otherwise.
Python records only the order in which imports end, which is the same if the script had imported the other first, and then
the opposite answer is right. Refusing would also stop modules that set different options of one package.

The rest is as at 212931b. An option that the script itself sets is not seen, nor is one that it changes back. Running
the script's first lines again was ruled out, as scripts are not written to be imported, and a notebook has no such lines.
The reading goes by names, so it misses a setter that is named like none and whose result is kept. It reads the file as it
is when a function is first applied.

## Cost

Reading the 288 modules of our own tests takes 1.6 s, once, and 0.7 ms for each later function. A module that would
overwrite a file, or that fails on a worker, in the statements that its options need is refused. A filter that makes warnings errors now
does so on workers too.

## Tests

`tests/api/test_options_set_at_import.py`. `tests/api/cases_shipping.py`, as known bugs:
`option_that_the_script_sets_in_c_holds_on_workers` and `option_that_a_later_import_sets_again_is_the_drivers`.
