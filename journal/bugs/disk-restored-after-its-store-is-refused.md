# A restored disk that has caught up is refused, if the whole store was restored before

Kind: promise. State: open.

Found by a model tester, who was checking [the refusal of a copy's disk](copy-passed-once-the-store-was-copied-back.md), which brought it in. bb67c6d8 does not have it.

## How it shows, and why

The whole store is restored. One disk is later restored from that backup again while a second is off, and takes a save with the third. Then the second returns and the third is lost.
A load is refused with "a came from another folder than c", though two of three should answer. Nothing is lost.

The backup knows the witness by an earlier folder, so protocol/copy_detection.py judges the two disks by their folders.

## What has been weighed

No fix was tried. The same voter states seem to arise if the folders that a copy left behind are served again, so a looser rule could bring that loss back. That was reasoned, and not run.
The refusal is the lesser bug, so the fix that caused it stays. The manual advises an empty disk in place of the second restore.

## Test

`tests/io/store/cases_copies_left_behind.py`: `disk_restored_after_the_whole_store_was_is_not_taken_for_a_copy`.
