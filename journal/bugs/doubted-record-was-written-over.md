# An older record came back in the place of a damaged or restored one

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

With one disk behind, one emptied and one record damaged, a removal was undone. So was a save, if one listing failed. A mesh also loaded an older version than it had saved, from a restored disk.

## Cause

Doubt needed the chunks of a later save, which a removal has not. A census with no quorum counted as one with no doubts. A mesh kept no note of its commits.

## Fix

A record is also doubted if a voter lacks the version that it names, or does not list its versions. A change of voters needs a census, unless a person has forgotten a voter. A mesh refuses what is older than its own last commit.

## Cost

A mesh must be opened again after its store is restored. A removal whose version is pinned, or a change of readers, still leaves no such trace.

## What else was tried

The first fix failed, since repair copied the removed version back to the voter that lacked it, and so ended the doubt. It now leaves doubted names alone.

The case then failed once under load. A disk that starts between the survey and the census was not asked for its versions, so nothing was doubted. Every doubtful name now is, if that happens.

## Tests

- `tests/io/store/cases_commits.py`: `three_faults_undo_a_removal`
- `tests/io/store/cases_backups.py`: `one_failed_listing_lets_an_older_save_replace_a_damaged_record`
- `tests/io/store/cases_backups.py`: `restored_disk_gives_a_mesh_an_older_version_than_it_has_saved`
- `tests/io/store/test_identity.py`: `test_a_damaged_record_stays_in_doubt_if_its_disk_starts_just_after_the_survey`
