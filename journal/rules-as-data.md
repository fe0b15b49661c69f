# Rules as data, and what a plan costs

**Problem.** Every operation needs a rule, and a wrong rule is a silently wrong number. DTensor 2.13 has
12,632 lines of them in three generations, and ten kinds of wrong answer were reproduced in it. Shardy covers
about 90 operations in 1,336 lines, as labels that one algorithm reads.

**Choice.** Labels, as in Shardy, plus index maps for what only moves elements. The engine gives each mesh
axis a job in every possible way and takes the cheapest legal one. It looks at one operation at a time:
a search over the whole program was ruled out by design and not tried, since `x.placements` must be
known at the call. Plans are cached, because in DTensor a new shape cost 13 ms and a known one 9.6 µs
([earlier measurements](earlier-measurements.md)).

**The cost**, in `plan/engine.py`. Memory is a condition and not a term: DTensor's model leaves it out, and
its rows-to-columns move peaked at 65 shards. Among legal plans:

1. A product keeps its largest array still, if it can. Operands of one size are exempt: for `x @ x.T` of
   2,400 by 700,000 on 4x8, keeping one still sent the other seven times, 87.6 GiB against 24.3.
2. Then bytes, midway between the total and what the busiest worker's share would make it.
3. Each collective is charged a fixed latency, in bytes, so that tiny arrays take few steps.
4. A partial result is charged for the reduction that it puts off, or splitting `k` would look free.
5. A result that outgrows its operands is charged for lying badly, as all that follows inherits its layout.

The weights are reasoned, not fitted. None can make an answer wrong, because the checker forces *every*
legal plan and not just the cheapest.

**Checking the checker.** Ten planted faults, from a partial let through `+ 1` to a roll that is off by one,
must each make it fail. Streamed plans arise only for large arrays, so it lowers the thresholds to bytes,
and a test asserts that all three kinds of stream are reached. It runs on real workers rather than a
simulation, so it also checks that replicas are byte-equal and that the bytes sent are those predicted.

**What it cannot see** is anything that spans operations. Random programs cover that, and the bugs that
they found first were all in [views](views-over-values.md) and assignment, and none in a rule.

Once arrays and masks could index, 12,000 more programs, fused against unfused, gave 10 failures. Eight were one crash:
a dimension of length 0 could keep its factors, and a stride of 0 followed. The other two were in views. None was a
difference between two runs' bits.
