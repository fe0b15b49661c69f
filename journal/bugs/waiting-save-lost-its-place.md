# A save that waited for its workers replaced one that began later

Kind: promise. State: fixed.

Found by the tester who checked the promises.

## How it showed

A script was in `sk.save`, waiting for a recovery or for a small diagnostic. Another saved the same name 8 s later, and returned. The first then replaced that. 212931b does the same.

## Cause

A save took its stamp only as it reached the store, after all such waits.

## Fix

A save reserves a stamp in the background as soon as it is called, and later takes the very next one, as a second attempt does.
The first fix did so only after a quarter of a second, and a save that began in that time was still replaced.

Two saves that begin within one exchange with the store are ordered by whose request arrives first. Only the drivers' clocks could order them otherwise,
and if those were trusted, a save from a machine with a slow clock would lose to one that had already returned.

## Cost

Each save has one more thread, finds the disks and reads its record once more, and makes one more synced write on each voter.
In one trial on a busy machine, a tiny save to three stand-in disks went from 100 ms to about 120 ms.
It waits up to half a second for that, and then goes on meanwhile, so that two waits for a silent disk do not add up.
A save that is refused for its dtype or its keys may now have made an empty store. A save that cannot reach the store as it begins is ordered by when it does.

## Tests

`tests/io/store/test_one_store.py`: `test_a_save_keeps_its_place_while_it_waits_for_the_workers`.
`tests/io/store/cases_store.py`: `save_that_began_a_moment_later_wins_though_the_earlier_one_waits`.
