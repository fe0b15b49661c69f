# A zip file that fsspec opens can be replaced unnoticed

Kind: wrong. State: fixed.

Found by a tester of the connectors.

## How it showed

A store that was opened as `zip::file:///a.zip`, and then replaced, gave the new values beside the old coordinates, if its chunks kept their sizes. That breaks P53. 212931b has it too.

## Cause

A chunk's stamp is its size and its ETag or time. fsspec has neither for a member of a zip file, so the stamp was the size alone.

## Fix

The stamp takes the member's CRC. It also takes the time by the names that FTP and WebHDFS give it, though those two have not been run.
A file system that tells nothing by any of these names is still checked by size alone, as a web server without ETags is.

## Cost

None.

## Tests

`test_so_is_a_zip_file_that_fsspec_opens_though_its_chunks_keep_their_sizes` in `tests/io/formats/test_stale.py`.
