# A drive that was no longer mounted stopped the other drives of its machine

Kind: crash. State: fixed.

Found by the reader who wrote [this review](../readings/store-again.md).

## How it showed

A server had two `--data` folders, and the second drive was taken out, which left its mount point. From then on that disk listed and took no chunks, even once the
drive was left off the command line, and `repair` failed. Anybody could cause the same, by making a folder that had gone from a scratch area. It worked at 212931b.

## Cause

A disk remembers its further folders, and [refuses any that is another's](store-more-open-than-made.md). That refusal failed every listing, which asks them all.

## Fix

A further folder that is refused, or whose drive gives input/output errors, is left out of each request. Its chunks count as missing, and are copied again.

## Cost

A few system calls a request, for each further drive.

## Tests

`tests/io/store/test_standalone.py`: `test_a_drive_that_is_no_longer_mounted_does_not_stop_its_disk`.
