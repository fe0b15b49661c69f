# Reading the looks' open files and sweeper, and the buffers of spill

A tester who had written neither tried the ninth set of fixes to [looks](../bugs/looking-writes.md), and the latest to [damaged spill](../bugs/spill-damaged-meanwhile.md).
Each mend has a test that was seen to fail without it.

## Looks

These lost real data, and are mended. All but the last two came with the fixes.

- After `timeout 3 skerry explain job.py; python job.py`, the sweeper removed the real job's open and still empty `results.csv`, three times in three. Once in three it removed an input that the job had just found, which then summed 0 months of 12.
- A refused write spoilt all of a gzip, bz2, lzma, zip or PDF file that was open before `sk.explain`.
- A refused statement rolled back real rows of SQLite's, or left a transaction open that swallowed a real table.
- A note was moved from under a real job that had it open, and out of a folder of input.
- An explanation that ended normally removed a file that a real job had just opened by the same name.
- Arrow replaced an old file that was named by `~` or `file://`.

Two loud failures are mended too: a pool's thread kept a read-only connection, and a real task could not print. Two are left as expected failures: an aborted query, and a note that only a program reads.

These held: a real thread that writes plain or gzipped text during fifteen explanations, an archive that is added to afterwards, and the logs, new files, folders and appends of a pool's initialiser.

## Spill

A script flipped one bit, or eight, of a new spill file at a random moment of one of 42 operations, on one to three workers under 4 or 8 MiB. It is not in the repository. The load average was about 85.

| Seeds | What | Operations with a flip | Wrong |
|---|---|---|---|
| 1, 2, 6 | All operations | 3,367 | 0 |
| 7 | Shielded ones, with few descriptors | 622 | 0 |
| 8 | Shielded ones, with the page table hidden by a patch | 983 | 0 |
| 9 | Stages, uploads, moves, reads and sorts | 966 | **1** |
| 11, 12 | Only the sort of rows that had failed | 778 | **25** |
| 13 | The same, before the buffers | 430 | **11** |
| 14, 15 | The same, after the mend | 531 | 0 |

A sort added up its donated operand after that had been checked, so damage between the two was taken for its value. It is now checked again once it has been added up.
Five flips ended the workers, as a sort may. Seed 2 also had 25 errors in operations with no flip. They named the same blocks again and again, and stopped once the script made its input anew after a flip had reached that.

With no damage, 850 of those operations gave NumPy's bits, and 1,077 random chains over twelve dtypes gave the values of a mesh with room. About half had few descriptors.
In 31 jobs with large chunks, rows or uploads, a worker's peak rose by at most 25 MiB over the code before. Only a user's function of 22 MiB rows passed the limit by more than 64 MiB, by 70 both before and after.

## Leads

- Sorts whose operand is made on disk within the same step, and never sealed, are not checked again.
- A sweeper still removes an empty folder that was made after a pretence, though the next job may have found it.
- Under `sk.explain`, `flock` on a file that was open with `"a+"` is refused after a pretence, and so is a temporary table in an old database.
- A block moves a new header of text away from a file of bytes beside it, if their folder is old.
- Mappings of private copies were only read, not tried. Nor were NFS, a disk that fills during a move, or flips in a file with no descriptor.
