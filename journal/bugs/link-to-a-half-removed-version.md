# A name's link led to a half-removed or older version

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed

Zarr read zeros through `<store>/<name>` after a saver was killed. A slow saver set the link back for a moment. An outer store took over the links of one within its folder.

## Cause

The old version went before the link moved. The link was set first and checked afterwards, and any link with `.skerry/versions` in it counted as the store's own.

## Fix

The link is set from the record, under the records' lock, before any version is removed. Its draft is in the holder's own folder, so one who has lost the lock cannot move it. Headers are removed before chunks.

## Cost

A save to a plain folder takes the lock once more, and syncs one more folder. Another program holds no pin, so one that is reading as the name is saved over can still get parts of both versions.

## Tests

- `tests/io/store/cases_commits.py`: `link_leads_to_a_half_deleted_version_that_reads_as_zeros`
- `tests/io/store/cases_commits.py`: `slow_saver_sets_the_link_back_for_a_moment`
- `tests/io/store/cases_backups.py`: `save_takes_over_the_link_of_a_store_within_its_folder`
