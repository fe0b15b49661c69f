# A table among the packages' own files is not watched

Kind: wrong. State: open.

Found by a model tester of the rule that refuses a function's touches.

## How it shows, and why

A function reads a table in the environment's `share` folder, or in a listed package's cache, such as `~/.cache/fsspec`, and the script changes it between calls. The results are 3, 3 and 3 for 1, 2 and 3. Those folders count as the packages' own, so their use is not refused.
So does a folder in `NUMBA_CACHE_DIR` whose name ends in 40 hexadecimal digits, as Numba's own do.

## What has been weighed

No fix has been tried. To watch them would refuse every function whose package reads its own data or cache. `pure=False` gives NumPy's answer.

## Tests

`table_in_a_listed_packages_own_cache_is_an_input`, in `tests/shipping/cases_packages_places.py`.
