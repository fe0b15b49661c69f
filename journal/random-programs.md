# The campaign of random programs

**What a program costs.** Each has 14 lines, and is run on NumPy and on two meshes. That takes from
0.1 CPU-seconds on one worker to 0.6 on 2x2x2, so 100,000 need about eight CPU-hours.

**The generator can be the danger.** The first long run took 74 GB in one process and stalled the
machine: it had drawn `x[:, index]` with an index as long as the *first* axis, and NumPy began on
86,730 squared elements. The short form never met it. An index is now as long as the axis that it
indexes, and each process of the campaign is limited to 2 GiB.

**What is not drawn, and why.**

- `tensordot` with a matrix of one element. NumPy's gives 0 for 0 times infinity there, and NaN elsewhere.
- Indices that are out of range. We raise at the next read and NumPy at once, so the two programs
  would part ways. `tests/ops/test_contracts.py` covers them.
- Writes that NumPy refuses. We cast a scalar that is out of range, since the driver does not know its value.

**A tolerance that was too wide.** A scan has as many terms as its result is long. For a while that
length widened the tolerance of every line, so `exp` of 100,000 elements could be 50,000 eps out.

**Runs.**

| Commit | Seeds | Programs | Failed |
|---|---|---|---|
| 4532f86 | From 1,000,000 | 30,000, on seven mesh shapes | 6 |
| f853edc | From 2,000,000 | 40,000 | 0 |
| 423c289 | From 3,000,000 | 16,000 | 0 |
| f14bc10 | From 4,000,000 | 100,000 | 1 |
| 8a106fd | From 5,000,000 | 100,000 | 0 |

Of the first six failures, three were a `tensordot` with no dimensions, which we took for a scalar, and
one was a refused write that gave the wrong reason. In one, we took `einsum`'s result to be in C order.
In the sixth, two plans added a partial in different orders ([partials.md](partials.md)).

Seed 4055358 wrote to a reshape of a result that had been made in panels. Such a plan starts from a new
array, which passed for one in C order, so the write showed in both where NumPy's reshape is a copy.
Only the tiny thresholds made it rare: a large `x.T + y.T` could do the same. A result's order now also
comes from the plan's operands, and not from its steps alone.

All are mended. But the fault campaigns, which draw the same programs, then met a wrong `isin` that these
runs had not shown, as NumPy shares the mistake ([chaos.md](chaos.md)).
