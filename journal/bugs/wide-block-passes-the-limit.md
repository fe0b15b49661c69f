# A tall QR with many columns passes a tight limit as it spills

Kind: promise. State: open.

Found by a reader of [the fix that counts its block](block-of-rows-not-counted.md).

## How it shows

A worker may pass its limit by 64 MiB. One worker grew by this much in `qr`:

| Matrix of doubles | Limit | Growth |
|---|---|---|
| 12,000 by 500 | 8 MiB | 58 MiB |
| 12,000 by 700 | 8 MiB | 82 MiB |
| 12,000 by 1,000 | 8 MiB | 99 MiB |
| 12,000 by 1,500 | 8 MiB | 248 MiB, or 175 with `mode="r"` |
| 16,000 by 2,000 | 64 MiB | 467 MiB |

The bits were those of a mesh with no limit, where that was compared. e7555b1 grew as much in the last three. 212931b refused the third.

## Cause

The plan takes a block of rows, which has up to eight times the triangle's bytes, to be on disk. But the growth is at least that of the whole block.
Pages of a shielded file stay in memory until `spill.trim`, which `_householder` in `ops/tall.py` never calls. Its products, and those of `Reflect`, are as large as the triangle and are in no plan.

## What a fix needs

A `trim` after each strip of `_householder` gave 157 MiB for 175, and 247 for 248, so that is not enough. The plan could count all of it and refuse, but work that now ends rightly would then stop.

10a6934e counted twice the block and 16 MiB, for blocks of over 16 MiB, and was taken out. Under the least limit that it accepted, `mode="r"` kept within the margin: 75 MiB under 64 for 1,000 columns, and 182 under 156 for 1,500.
With Q it did not: 177 under 84, and 248 under 156. It also refused `test_a_block_of_rows_that_is_far_over_the_limit_is_spilled`, which runs today.

## Tests

Expected to fail, in `tests/plan/cases_bounds.py`: `qr_of_a_wide_block_stays_within_a_tiny_limit`.
