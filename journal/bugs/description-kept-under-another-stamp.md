# A link that is set back is read with the other file's scale

Kind: wrong. State: fixed.

Found by a tester of the mends to opening files.

## How it shows

`latest.nc` is a link, and is moved to a new file while a script opens it. That opening is rightly refused. Later the link is set back to the old file.
From then on the script is told that the old file has been replaced, however often it opens it. And a dataset that it had opened from the new file and closed
can be chunked, and gives the old file's numbers with the new one's scale: 5, where the files hold 10 and 20. That breaks P53.
It came with [the mend that describes a file once](../readings/opening-checks.md). Just before that, the old file was read rightly and the closed dataset was refused.

With another process moving the link to and fro every 0.13 s, plain `open_dataset` gave 5 too: 17 to 20 times in each of three runs of 20 s, and never before that mend.

## Cause

`netcdf.described_now` takes the stamp, and `_descriptions` then has the sandbox read whatever has the name by then, and keeps that under the stamp.
The gap includes the sandbox's start. A file that is itself renamed or written never has its old stamp again, but one behind a link does.

## Fix

`described_now` stamps and describes the real path, and clears the cache if the stamp differs afterwards. Two runs with a moving link then gave no wrong answer.

## Cost

One more stamp for each description.

## Tests

`a_link_that_is_set_back_is_not_read_with_the_other_files_scale` in `tests/io/formats/cases_opening.py`.
