# Reading the check of openings, comparisons with zones and objects, and spill's buffers

Each program ran on real workers, both with these fixes and at e7555b1.

## What broke

- New with the check of openings: [files were taken for open](../bugs/note-shown-before-opening.md), which is mended, and [two needless refusals](../bugs/opening-refused-needlessly.md).
- New with the wider search for constants: [an option in capitals is refused](../bugs/option-in-capitals-taken-for-a-constant.md).
- Older: [a packaged file undoes an option](../bugs/packaged-file-undoes-an-option.md), [nanoseconds differ from pandas's](../bugs/nanoseconds-differ-from-pandas.md), and [huge chunks pass the limit](../bugs/huge-chunk-copied-more-often.md).

The check of openings is worth keeping. Without it, a script that has loaded a package's second table gets the first one's values on workers, and no trial notices. What it still costs is refusals.

## What held

- 33 calls into installed packages, such as SciPy, scikit-learn, Matplotlib, gsw, pytz and certifi, ended as they did before. Two fail in both: Pygments' lexers cannot be pickled, and parso raises on a worker.
- Of about 30 lazy loaders, only those above got worse. They had properties, decorators, caches, counters, locks and threads. Two were cancelled halfway through opening, and then ran.
- Of 1,140 comparisons and other calls with objects and with dates, none that agreed with NumPy before now differs or is refused.
- `sk.compat.enable()` works with xarray hidden, and with xarray imported after it, delayed writes included.
- 22 kinds of work with rows or chunks of 100 to 200 MiB were spilled under nearly the least limit that allows them. None that stayed within 64 MiB of it before now passes that, and the most was 53. A load stayed within it too.

## The tests that were changed

- `test_a_large_integer_is_not_rounded_to_equal_an_object` had to change, as one of its two comparisons now has an exact answer. It requires that answer, which rounding would fail, so it is as strict.
- The hook in `tests/conftest.py` restores the log's level after every test as the fixture did, and also after wider fixtures. It changes no assertion.
- `tests/support/programs/staged.py` draws the same random numbers and still kills. Workers descend from the driver, also after a recovery, so it spares only other people's processes.

## Leads

- With `RLIMIT_DATA` 300 MiB above the limit, a NetCDF chunk of 200 MiB ends the mesh, as it did before. With 150 MiB, the sound file was once called damaged.
- `dates - index` raises `AttributeError` for a pandas index, as it did at 212931b.
- Memory was measured on one worker only.
