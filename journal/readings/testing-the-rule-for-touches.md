# A test of the rule that refuses a function's touches

A model tester who wrote none of the library ran this, on a shared machine.

## Found
- Wrong, fixed: a cache variable exempted its whole folder (bugs/cache-variable-exempted-a-folder.md).
- Wrong, open: a late import reads a later table (bugs/late-import-reads-a-later-table.md). A table in the environment's `share`, or in `~/.cache/pooch`, is not watched.
- Wrong, by design: with `pure=True` a changed file gives 3, 3, 3 for 1, 2, 3. The old test demanded a refusal.
- Refused needlessly, fixed: GDAL in memory, and PROJ with no home (bugs/gdal-and-proj-were-refused.md).
- Refused needlessly, open: a `RotatingFileHandler` made in `setup`; `pwd.getpwuid` for a uid with no account, where systemd's NSS module opens `/`.
- Older than the rule: if only a function imports xclim, the script's own later call raises `AttributeError`, as xclim's options are unset in its context. `numba.njit(cache=True)` inside a function finds no source file.

## Held
- 41 of 43 ordinary functions were not refused in a script, and 21 of 21 in a notebook. The other two are GDAL's. Another account, with a read-only folder or no home: 31 of 34.
- 55 combinations of source, target and function, with and without a thread pool, had no refusal by chance.
- Twelve ways to reach a table were right or refused, by default and with `pure=False`.
- A shell script in `local_map` after a lazy function saw 200 of 200 files, three times.
- With `pure=False`, a kill and a changed table, five ways of applying a function all raised.

## Changed tests
Those moved to probes keep their assertions, and stay lazy, which is what they test. Those with `pure=False` are as strict or stricter.
test_pure.py is less strict. test_late_files.py was checked only in part.
