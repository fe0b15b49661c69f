# Reading the mends to looks, waiting saves and comparisons

Found by a tester of those mends. Each find was run as a script, here and at e6a87bc.

## What broke, and is mended

- `sk.explain` rolled back a real thread's SQLite rows, if its connection had the `id` of one that the job had dropped. Now only a connection that is still read-only is touched.
- It rolled back waiting rows after the job's commit had failed on a lock.
- A refused write left an open `ParquetWriter`'s file with no footer. A `.parquet` or `.pq` file is now treated as a PDF is: it is really added to, and `past_reads` is refused while it is open.
- Numbers that are held as objects were rounded above 2**53, and integers equalled durations. Both are refused again.
- `x == pd.Timestamp(...)` gave one bare False, as did `Period`, `NaT`, `NA` and `Interval`. They now go by elements, or raise.

## What broke, and is open

- [A job that closes a connection](bug-looking-writes.md) after its row was refused loses the rows that were waiting. An explanation also drops the user's own authoriser from a connection that is in a transaction, and zeros reach a `tar` archive that is open as `"w|gz"`. The last two have no case.
- [A waiting save outranks a later one](bug-removal-took-a-waiting-save.md) if the name was removed between them.

## What held

Waiting rows beside `to_sql`, a write-ahead log and nested explanations; open zip, `tar` and gzip files. A killed look's sweeper spared files that another process wrote, opened or renamed just before or after the kill. Sorts of spilled operands agreed with NumPy.

## Leads

Servers that move, further drives and obstore's threads were only read. The sweeper compares a file's time with its own clock, which may differ on NFS. A Parquet file with another suffix still loses its footer.
