# A join of two stores lost a running save, or brought back removed names

Kind: lost. State: fixed.

Found by the reader who wrote [this review](../readings/store-design.md).

## How it showed

1. A save was running as its store was joined to another. That one had the name too, from a driver whose clock was ahead. The save returned,
   and the name loaded the other store's array.
2. Two joins raced while a disk was away, and made two stores. When those were joined in turn, names that had been removed in between were back, with no chunks.
3. `repair --forget` of a disk that answered, but could not be sealed, joined the stores without it, and only then refused. Its latest saves were lost.
4. A save that had been set aside, and was removed while it was being read, was no longer repaired.

## Cause

A joined store did not know which of its saves it had taken over. So it took a higher stamp for a save that began later, which holds only
within one store, and it could not tell its own old save from a stranger's. The third was checked too late. The fourth looked for pins under the new name's key.

## Fix

Each entry of a joined store lists the saves that it `inherited`. Those never replace a running save, which starts again. In a later join, a save
that one of the stores has inherited, and has since replaced or removed, stays gone. A disk that answers is never counted as dead.

## Cost

Format: one more field in the entries of a joined store, which earlier releases pass over. A join rewrites every entry on its voters.

## Tests

`tests/io/store/test_joining.py`: `test_a_save_that_runs_during_a_join_is_not_lost`, `test_a_join_that_lost_a_race_brings_back_nothing_that_has_gone_since`,
`test_a_voter_that_answers_is_not_forgotten_for_a_join`, `test_a_save_that_was_set_aside_is_mended_and_kept_for_its_reader`.
