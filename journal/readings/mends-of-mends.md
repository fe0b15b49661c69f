# Reading the mends to looks, waiting saves and comparisons

Found by a tester of those mends. Each find was run as a script, here and at e6a87bc.

## What broke, and is mended

- `sk.explain` rolled back a real thread's SQLite rows, if its connection had the `id` of one that the job had dropped. Now only a connection that is still read-only is touched.
- It rolled back waiting rows after the job's commit had failed on a lock.
- A refused write left an open `ParquetWriter`'s file with no footer. A `.parquet` or `.pq` file is now treated as a PDF is: it is really added to, and `past_reads` is refused while it is open.
- Numbers that are held as objects were rounded above 2**53, and integers equalled durations. Both are refused again.
- `x == pd.Timestamp(...)` gave one bare False, as did `Period`, `NaT`, `NA` and `Interval`. They now go by elements, or raise.

## What broke, and is open

- [A job that closes a connection](../bugs/looking-writes.md) after its row was refused loses the rows that were waiting. An explanation also drops the user's own authoriser from a connection that is in a transaction, and zeros reach a `tar` archive that is open as `"w|gz"`.
- [A waiting save outranks a later one](../bugs/removal-took-a-waiting-save.md) if the name was removed between them.

## What held

Waiting rows beside `to_sql`, a write-ahead log and nested explanations; open zip, `tar` and gzip files. A killed look's sweeper spared files that another process wrote, opened or renamed just before or after the kill. Sorts of spilled operands agreed with NumPy.

## A second tester's turn

Another tester then tried those mends, and the last changes to notes of opening, to powers and to the checks of a file that a look opens. Each find is open, and has an expected failure.

- [An option that equals another of its setter's defaults](../bugs/option-taken-for-a-note.md) is still lost. Six shapes of setter gave a wrong answer, of which five were right at e6a87bc. A value that was no default held.
- [A daemon thread that a look has started](../bugs/replaced-while-opening.md) mixes two versions of a file. One that was started outside refused, as did a pool's thread. The file was replaced from a decoder, through xarray's own option.
- [SQLite](../bugs/looking-writes.md): a job that turns `query_only` off has the user's later rollbacks ignored, and a `BEGIN` after a failed commit loses waiting rows. A job that commits and is then refused a row held, twice over.
- Nine arrays were compared with 33 arrays of objects, pandas's scalars and others, by `==`, a reflected `!=` and, for objects, `equals`. Nothing that agreed with NumPy at e6a87bc had stopped agreeing.
  But [a time zone is dropped](../bugs/time-zone-dropped.md), and [`equals` misses large integers](../bugs/equality-with-dask-is-false.md).
  Two other differences were left, as ours is the answer that the values suggest: nanoseconds equal the same `datetime.datetime`, and durations equal the same integers in a `Series` or an `Index`.
- `**=` agreed with NumPy for four dtypes, three shapes and 15 exponents, except that a duration raises `ValueError` for `TypeError`.

A job that commits, makes a savepoint and is refused a row leaves its connection in a transaction, as it would after any error.

## Leads

Servers that move, further drives and obstore's threads were only read. The sweeper compares a file's time with its own clock, which may differ on NFS. A Parquet file with another suffix still loses its footer.
