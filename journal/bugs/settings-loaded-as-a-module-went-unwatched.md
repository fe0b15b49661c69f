# A file of settings that a function loaded as a module went unwatched

Kind: wrong. State: fixed.

Found by a model tester of [the watch on late imports](late-import-reads-a-later-table.md), which caused it. No release had it.

## How it showed, and why

A lazy function loaded `settings.py` by `importlib.util.spec_from_file_location`, and the script rewrote that file between calls. The results were 300, 300 and 300 for 1, 20 and 300, with no error.
So that a watched import could read and cache its own code, every call of Python's `SourceLoader.get_code` had been left unwatched. That is also how a file is loaded by its path.

## The fix

That call is unwatched only for a module whose late import is under way. Any other is a touch, and is refused as before.

## Tests

`settings_that_a_function_loads_as_a_module_are_those_of_the_call`, in `tests/shipping/cases_packages_places.py`.
