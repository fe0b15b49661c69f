# A store's URL was taken for a folder under the current one

Kind: wrong. State: fixed.

Found by a tester of the operator's tools.

## How it showed

`Path("s3://bucket/lab")`, as `argparse` gives it, saved into `./s3:/bucket/lab`. `file://localhost/scratch/lab` saved into `./localhost`. The same script in another folder was told that nothing is saved. 212931b does the same.

## Cause

`open_store` knew a URL only by `://`, and took its host for a folder.

## Fix

Both are refused. If the mistaken folder is already there it is still used, so that no save is hidden.

## What is left

[A later reading](../readings/persist-and-kept-tuples.md) found that `file://node1/scratch/lab` still saves into `./node1`. Such a word cannot be told from a relative folder, as in `file://results/lab`, which works today.

## Cost

None.

## Tests

`tests/io/store/test_urls.py`.
Expected to fail, in `tests/io/store/cases_store.py`: `host_in_a_files_url_is_not_taken_for_a_folder`.

## How it was closed

Any host in a `file://` URL is refused. The error gives the URL of the folder where earlier releases saved. The cases above are no longer expected to fail.
