# A save that waited for its workers replaced one that began later

Kind: promise. State: partly fixed.

Found by the tester who checked the promises.

## How it showed

A script was in `sk.save`, waiting for a recovery or for a small diagnostic. Another saved the same name 8 s later, and returned. The first then replaced that. 212931b does the same.

## Cause

A save took its stamp only as it reached the store, after all such waits.

## Fix

A save that has not reached the store within a quarter of a second reserves a stamp in the background, and later takes the very next one, as a second attempt does.

A later check showed that the first quarter of a second is still open: a save that begins then, and returns, is replaced. *A fix is left to try:* reserve at once, and spare the second round of requests by reusing that stamp.

## Cost

A thread for each save, and one more round of requests for a save that waits. Two saves that begin within that quarter of a second, or while the store is in trouble, are still ordered by when they reach it.

## Tests

`tests/io/store/test_one_store.py`: `test_a_save_keeps_its_place_while_it_waits_for_the_workers`.
Expected to fail, in `tests/io/store/cases_store.py`: `save_that_began_a_moment_later_wins_though_the_earlier_one_waits`.
