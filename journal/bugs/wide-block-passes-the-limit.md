# A tall QR with many columns passes a tight limit as it spills

Kind: promise. State: fixed.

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

## Fix

A block of over 256 columns is taken 128 at a time. Each panel is copied out and factorised as before, and the rest is updated in strips of about 2 MiB, with a `trim` between them.
The T of all the reflections is never formed: `Reflect` and `Project` multiply by it by substitution, in a square that is counted and can spill. The order depends on the shape alone, so a limit changes no bit.

| Matrix of doubles | Limit | Growth before | After |
|---|---|---|---|
| 12,000 by 700 | 8 MiB | 85 MiB | 49 |
| 12,000 by 1,500 | 8 MiB | 264, or 174 with `mode="r"` | 58 for both |
| 16,000 by 2,000 | 64 MiB | 467 | 87 |

Two smaller fixes had failed. A `trim` after each strip of `_householder` gave 157 MiB for 175, and 247 for 248, so that is not enough. The plan could count all of it and refuse, but work that now ends rightly would then stop.

10a6934e counted twice the block and 16 MiB, for blocks of over 16 MiB, and was taken out. Under the least limit that it accepted, `mode="r"` kept within the margin: 75 MiB under 64 for 1,000 columns, and 182 under 156 for 1,500.
With Q it did not: 177 under 84, and 248 under 156. It also refused `test_a_block_of_rows_that_is_far_over_the_limit_is_spilled`, which runs today.

## Cost

The last bits of `qr`, `svd`, `pinv` and `lstsq` change, for a tall matrix that is complex or has over 256 columns.
Under a limit of 8 MiB, 12,000 by 1,500 takes twice as long (10.0 s for 5.1, in single runs), since its block is now really on disk. With no limit, on four workers of a quiet machine of 32 cores, 16,000 by 1,000 takes 1.4 to 1.5 s with Q, where it took 2.0.
A panel takes 8 KiB for each column, so a lone worker with a tiny limit and many thousands of columns may still pass it. That was not run.

## Tests

In `tests/plan/cases_bounds.py`: `qr_of_a_wide_block_stays_within_a_tiny_limit` and `the_q_of_a_wide_block_stays_within_a_tiny_limit`. `tests/ops/test_tall.py`.
