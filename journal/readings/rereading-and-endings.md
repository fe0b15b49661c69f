# A reading of the second reading of files, and of the guards on archives, SQLite and Arrow

This test took the last fixes to [opening files](../bugs/copied-over-while-opening.md) and to [looks](../bugs/looking-writes.md). It looked chiefly for work that was right at e7555b1, and ran most of its scripts there too.

## What broke, and was mended

All four came with those fixes. Each has a test that failed without its mend.

- [A zip member or a `tar` archive that the job itself began](../bugs/archive-begun-by-an-explained-job.md) got the explanation's zeros.
- [A new file with a scalar that was never written](../bugs/unwritten-scalar-refused.md) was refused.
- [A file that was given as bytes](../bugs/bytes-taken-for-a-name.md) took four times its size.
- [A job that read a database by `mode=ro`](../bugs/read-only-uri-without-temporary-tables.md) could make no temporary table.

## What broke, and is open

[An appender's attribute](../bugs/appenders-attribute-refused.md), which came with the fixes, and [an attached database](../bugs/attached-database-gets-zeros.md), which is older.

## What held

- About 30 new files, by four engines and up to five sets of options, against plain xarray. They had strings, characters, enumerations, compound and big-endian types, bounds, 70,000 dates, and HDF5's odd attributes.
- 64 openings of trees, groups and their parts.
- `open_mfdataset(parallel=True)` under a `Client`, by four engines, with files that were touched on the way. Files that the script itself had open for writing.
- Plain xarray with Dask imported no more of Skerry than before.
- 42 cells of a notebook with its history in SQLite, 40 of which explained a job. Transactions that had only read, with eight settings of pages, journals and attached databases.
- Fifteen jobs with Arrow, explained and in a block. Arrow's classes and functions, and `sqlite3.connect`, were the originals afterwards.

## The three tests that were changed

Each had to change, and each fails at e7555b1 in its new form.

- `rows_outlast_an_explained_job_that_closes_their_connection` asked another connection to see a row that nobody had committed, so only a look that committed it could pass. It now commits, and also forbids a row of zeros.
- `test_rows_that_are_yet_to_be_committed_are_not_rolled_back` keeps both checks of the rows. It no longer asks that another job be explained meanwhile, which is the fix's recorded cost.
- `test_nor_after_a_commit_that_has_failed` keeps its check of the row, but its commit is no longer reached. It took any refusal, and now asks for the right one.

## Leads

- Under a `Client`, a `preprocess` that assigns to a variable of strings in place has its file refused, if that is also touched on the way. `Opened` holds the same array.
- `BEGIN IMMEDIATE` counts as a change that is not committed, though nothing has been changed.
- Three failures are also at e7555b1, and were not followed up: an empty variable of durations by h5netcdf, arrays of varying length by netCDF4, and SciPy with `mode="a"`.
- netCDF4 crashes, even without Skerry, if a file with strings is opened and closed again and again while another handle is open.
- Object stores, NFS, and HDF5 with its locks turned off were not tried.
