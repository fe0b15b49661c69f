# An upgrade gave a save back to a reader who had been shut out

Kind: security. State: fixed.

Found by a tester of the operator's tools.

## How it showed

Ann shared a name with the new release, and revoked that with 212931b. Once the servers were upgraded, Bob could load it again. And a shared name that she removed and saved anew
with 212931b was open to him after her next save with the new release.

## Cause

The readers have a record of their own, and the save's record has a copy. 212931b changes only the copy. The servers went by the readers' record unless the save had begun later, and a save always did.

## Fix

One function, `readers_in_force`, serves the servers, loads and saves. Wherever the copy may be the later word, only those who are in both lists may read.

## Cost

One more look-up for a save or a load of a name that has been shared. Where two changes race, a grant may be lost and have to be made again; a revocation cannot be.

## Tests

`tests/io/store/test_standalone.py`: `test_a_revocation_by_an_older_release_outlasts_the_upgrade` and `test_a_name_that_an_older_release_began_anew_stays_private`.
