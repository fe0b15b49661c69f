# Options that are set in an installed package do not reach the workers

Kind: wrong. State: partly fixed.

## How it showed

A module called `scipy.special.seterr` or `zarr.config.set` as it was imported, and its function then ran with the
defaults. That was right at 212931b. An option that the script set never arrived.

## Cause

Workers [stopped importing modules for their effects](bug-module-run-again.md). The first fix guessed from a module's source which
lines set options, and ran those. It could not see the script, nor the order of two modules' lines.

## Fix

[State is carried, and lines are not replayed](state-not-lines.md). That also brings what the script sets, and a changed
constant now takes effect where it was refused. A cache that the setter empties is put aside on a worker while the setting holds, as it
gave answers for the old one, and an option that is given a default when first needed is no longer taken for a flag.

What a compiled library keeps for itself cannot be read. If a module sets that, workers import the module, and if the script does,
the function is refused. The script's line is known only by a name such as `set_gain`. Refusing for every call whose result is
thrown away would stop scripts that save a file or warm a cache. Comparing the library's memory does not work, as it holds addresses
and counts. Trying the function on the driver would run it on made-up data for people who gave `output_dtypes` to avoid that.

## Cost

See [the design](state-not-lines.md).

## Tests

`tests/api/test_options_set_at_import.py`, `test_state_of_packages.py` and `test_hidden_state.py`. `tests/api/cases_shipping.py`:
`option_that_the_script_sets_in_c_holds_on_workers`, `option_that_a_later_import_sets_again_is_the_drivers`, and as a known bug,
`setting_that_the_script_makes_in_c_by_any_name_holds`.
