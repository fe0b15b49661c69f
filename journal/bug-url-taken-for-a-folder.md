# Some URLs of a store were taken for a folder in the working one

Kind: wrong. State: fixed.

Found by a tester of the operator's tools.

## How it showed

With `store=Path("s3://bucket/lab")`, `Path("disks://n1,n2")` or `"file://localhost/lab"`, a save went to a new folder under the working one. A job that began elsewhere was told that nothing was saved.

## Cause

`Path` drops one of the two slashes, and what follows `file://` was always read as a path.

## Fix

These forms are refused, with the right ones in the message.

## Cost

None. If such a folder exists already, it is still opened, so that its saves can be reached.

## Tests

`tests/io/store/test_round_trips.py`: `test_a_url_is_not_taken_for_a_folder_in_the_working_one`.
