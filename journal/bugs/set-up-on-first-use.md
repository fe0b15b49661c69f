# Workers skip a set-up that only the script has done

Kind: wrong. State: fixed.

Found by a developer, in the course of fixing other bugs.

## How it showed

A function loaded a C library's tables on its first call, by `functools.cache` or `if name not in _loaded`. Once the script had called it,
workers ran it without the tables. A package's table was taken for another's, and all workers shared one package's scratch folder.
Workers, and for some packages the driver, called cached functions that nobody had asked for. A function was refused while another thread
used its package. All of these were right at 212931b.

## Cause

[Carrying state](../state-not-lines.md) also carried what is true only of the process that noted it. Reading a cached function's parts called it.

## Fix

A private name that a function tests and then writes, and that no setter writes, stays with each process (`ops/shipping/guards.py`). So
does a name that differs only by a process number, a UUID or a temporary file's letters. A cached call is made again by a worker if it gave
None, `True` or a handle, makes something of the process's own, or reaches a compiled library. A collection is copied before it is read.
A library that the function loads by `ctypes` counts as one. Otherwise a call that changes its module's globals is not made again, since those arrive changed:
a row that it appended was there twice.

An object that a package makes when first asked is changed as soon as the worker's own function has made it (`holders.Awaited`). A copy would skip
what its constructor does in C, and calling for it could start a client that the function never uses.

A flag in the user's own module is still sent with the rest of that module, as clearing it would repeat whatever else it guards, such as making a file.
A set-up in C that a worker skips for it is a setting like any other, and [is caught as those are](options-set-at-import.md), with the same gaps.

## Cost

Such a cached call gives what the function gives now, and not what it gave the script. A cache is now read only until 1 MiB has been
taken, which brought one of 500,000 entries from 4.1 s to 0.6 s.

## Tests

`tests/api/test_state_of_packages.py`. In `tests/shipping/cases_settings.py`: `set_up_behind_a_flag_of_the_users_is_done_on_workers`,
`option_of_an_object_that_is_made_when_first_needed_holds`.
