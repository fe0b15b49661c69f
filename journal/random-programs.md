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
  would part ways. `tests/algorithms/test_contracts.py` covers them.
- Writes that NumPy refuses. We cast a scalar that is out of range, since the driver does not know its value.

**A tolerance that was too wide.** A scan has as many terms as its result is long. For a while that
length widened the tolerance of every line, so `exp` of 100,000 elements could be 50,000 eps out.

**Runs.**

| Commit | Seeds | Programs | Failed |
|---|---|---|---|
| 4532f86 | From 1,000,000 | 30,000, on seven mesh shapes | 6 |

That is short of the 100,000 that we want. Three failures were a `tensordot` with no dimensions, which
we took for a scalar, and one was a refused write that gave the wrong reason. In one, we took
`einsum`'s result to be in C order. Those are mended.

**Still failing:** seed 1008575. A product that is partial over two mesh axes and its transpose are
reduced by different plans, and differ in the last bit. The cure is one order of adding for all plans.
