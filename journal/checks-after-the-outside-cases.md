# Checks after the fixes of the outside cases

Models wrote 90 cases against bb67c6d8, of which 14 lost data and 36 gave a wrong answer. They are in `tests/`, many under new names, and those that still fail are expected failures.
Three were dropped as duplicates: one of a node that has had notice, one of the order of two threads' saves, and one of an enumerated variable's names.

## What passed before any fix

Eight passed at 23b8f574: five of changed sources (a second file of another engine, a store's lagging clock, a folder that is moved in, and two of links), a bucket that answers 503, a silent bucket, and a frozen Dask scheduler.

## The original cases, run unchanged after the fixes

Of the 50 losses and wrong answers, 47 pass. They ran beside a full CI, but for that of the bad sector, whose drive other mount namespaces kept busy until it ran alone.

| Case | Outcome |
|---|---|
| A table that a declared module keeps mapped, and a second function that asks a server | Each is refused, with the advice to pass `pure=False`, which the case does not expect |
| Rows of a database that a function reads | The job ends before it commits, as its function may not use the database by default. The copy in `tests/shipping/cases_outside.py` passes |

## The first full CI

It took 27 minutes on 32 cores, after three of set-up, while testers used some of them. Of 14,977 tests, six failed. None failed for want of time.

| Test | Cause |
|---|---|
| `more_room_stores_an_array_that_crowds_out_the_next` | [An array with no chunk files passed for one with no version](bugs/file-with-no-version-passed-for-unchanged.md) |
| `replay_starts_from_the_save_of_a_view` | [The fetch began itself again](bugs/fetch-of-a-view-fetched-itself.md) |
| `make newest` | A new patch had not been listed for xarray 2026.12.0, and a case's function used a file |
| `test_the_functions_that_a_package_applies[climate]` | A shortcut for xclim's percentiles went past the list of line functions |
| `folders_of_unusual_rights_take_saves_as_they_did`, and a test of temporary files | [Their scenes broke two new rules](loosened-tests.md) |

One test failed in an earlier run of five folders, which was ended before it printed the name. That commit had several failures that were known, and all those folders are in CI.

In the second full run, [a drive that could not be read took new copies](bugs/unreadable-drive-took-new-copies.md).

## The main job

It ran at 32x12x360x720 with the seed 4417, on a 4 by 4 mesh of four stand-in machines, old and new in turn, and every answer was checked.
The host was busy, and took 20 to 100 s of processor time from the old runs and 1 to 13 s from the new. So these figures show no gain, and only that nothing is much slower.

| Seconds from start-up to save | Warm-up | Three runs |
|---|---|---|
| bb67c6d8 | 6.2 | 11.9, 6.5, 8.5 |
| 2fc7e930 | 16.1, with 210 s taken | 5.9, 6.0, 6.2 |

An earlier set on a quiet host lacked the reference's Numba, so nothing was checked. Its whole commands took 16.1 to 16.5 s for the old commit, and 16.4 to 17.1 s for the new.

## A further record

A model tester ran the history checker with the seed 91774 on the fixes to the order of saves. It had 827 calls, 25 faults and no violation.
