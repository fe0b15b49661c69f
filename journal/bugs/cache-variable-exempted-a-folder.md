# A function's table in a package's cache folder was not watched

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

`NUMBA_CACHE_DIR`, `MPLCONFIGDIR` and `PYTHONPYCACHEPREFIX` are often set to /tmp or a scratch folder. Everything in such a folder was taken for a package's own.
A lazy function read a gain there, which the script set to 1, 2 and 3, and the three results were 3, 3 and 3.

## The fix

Only the entries that Numba and Matplotlib make there are exempt, and the making of the folder itself. Python's folder needs no exemption, as imports are not watched.
It costs one more comparison of names for each held call, which was not timed.

A table is still taken for a package's own if it lies in `share`, `etc` or `lib` of the environment or the system, or in a listed package's folder such as `~/.cache/pooch`.

## Tests

`table_in_numbas_cache_folder_is_an_input` and the three cases after it, in `tests/shipping/cases_packages_places.py`.
