# An input passed for code, and SQLite's index for an input

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

A script wrote a file with 1, 2 and 3, and applied a function after each write. It got 3, 3, 3 in silence in two cases:

- The file was `hist.nbins.txt`. Any path that held `.nbi` or `.nbc` was taken for Numba's cache.
- The file was a script of settings for `runpy`, and it gave a warning. That put it in `linecache`, all of whose files were taken for code that had been sent.

In the other direction, a function that only read a SQLite database with a write-ahead log was refused, even under `persist()`. Every reader writes to the `-shm` file through a map.

## The fix

Numba's suffixes count only at the end of a name. A file that a function has compiled is an input, whoever has quoted it.
The `-shm` file is left out, since it only indexes the log, which is still watched.

## Tests

In `tests/shipping/test_late_files.py`: `test_a_name_that_only_resembles_numbas_cache_is_an_input`, `test_a_script_of_settings_is_an_input_though_a_warning_has_quoted_it` and `test_a_database_with_a_write_ahead_log_may_be_read`.
