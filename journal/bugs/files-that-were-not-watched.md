# Databases, maps, threads' files, and files that come or go were not watched

Kind: wrong. State: fixed.

Found by a tester, in [the reading of opened files](../readings/files-mounts-and-pilots.md), after [the first fix](functions-file-between-reads.md).

## How it showed

Two reads of other rows of an unstored result came from two versions of a file, with no error.

| The function | Cause | Now |
|---|---|---|
| Queried SQLite, or used `np.memmap` | Both open a file to read and write, which was taken for a log | Such a file counts as written only if its time falls within the block |
| Read on a thread of its own | Opens and reads were noted only on the block's thread | Any thread but the worker's own is heard, and the whole process's reads are counted too |
| Did without a file that was missing or empty | No version was compared with "none" | To come or to go is a change |
| Opened `link/../file` | The path was shortened as text | It is kept as it was given |

The price: a second read is refused if a file that the function read has been deleted, or if others add to a database that it only queries.

## Tests

`tests/api/test_opened_files.py`.
