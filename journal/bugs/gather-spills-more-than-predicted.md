# A gather can spill more than a dry run's upper bound

Kind: promise. State: open.

Found by the random programs, at seed 290000200. That program gives the same counts on 12385896.

## How it showed, and why

Five workers with 1.9 MB each index a flattened formula of files by a broadcast array of shuffled indices. The dry run says that at most 14.8 MB are spilled, and the workers spill 18.3.
The excess is the size of the table. The values are right, and the limit is kept.

The cause was not traced. A plain table that is indexed in the same way spilled just what was predicted. No fix has been tried, as it was found after the library's last change.

## Still failing

`gather_from_a_spilled_table_spills_no_more_than_a_dry_run_says`, in `tests/programs/cases_open.py`.
