# Masks by runs, long rows without copies, and transposes in registers

## The problem

`x[x > 15]` ran at 0.16 of Dask's speed. Every selected element got an owner and an index of eight bytes, was sorted by owner, and was
scattered on arrival. A take of whole maps copied each three times. Lines for sorts, quantiles and FFTs were transposed by NumPy, one
element at a time.

## The options for masks

A trial moved the array so that maps were whole, compressed them, and evened the result out: 430 ms for 1,000. It moves the elements that
are not selected too.

We chose runs. What one stretch of a shard selects is consecutive in the result, and the running totals already say where. So elements are
packed by a loop with no branch, and only each run's start and length go with them. `nonzero` and assignment through a mask go the same
way. Stretches of up to eight elements, and masks of whole rows, keep their indices.

Warm milliseconds for 0.5 GB on four cores of a busy machine. [The table](everyday-in-memory.md) has figures from a quiet one.

| | |
|---|--:|
| `mask`, before | 1,365 |
| By runs | 377 to 715 |
| Stretches counted in 16 bits | 329 |
| Workers that share rows begin at different pieces | 243 to 358 |
| `take_days`, before | 283 |
| Each row of 64 KiB or more is a message from shard to shard | 92 |

Beginning at different pieces gained no more than the noise. It is not done while the source is being freed, since every page of the result
would be touched early. Nearly half of a mask's time is still waiting, in about 70 rounds.

The compiled transpose took `median_0` only from 500-574 ms to 466-499 on the quiet machine, and left `transpose` as it was. We had
guessed more: both are mostly their move and, for the median, its sort.

## A crash on the way

Requests for loops are named tuples, so `Packing(8, True)` equalled `Transposing(8, 1)`, and a worker ran one for the other and died. The
cache now keys requests by their type too.
