# An operation with no other plan may hold 1 GiB

**The problem.** `solve` refused a side of 3,000 with gigabytes free. A function of whole maps accepted ten years and refused one, since one map is then more than half a shard.
The refusal said to replicate, and if that passed the limit, the next said to shard.

**Options.** Raising `large` for everyone would let ordinary plans replicate 1 GiB, which is often their cheapest way. Looking at `memory_limit` would make bits depend on it.
So the engine judges the same offers a second time, only if none was legal, with `Policy.lenient`. The limit can then only refuse. A redistribution is never judged, and gains nothing.

**A wrong guess.** We first only raised `large` in that second pass. That let `solve` through, but not 40 matrices of 122 MiB: the whole batch is still large, and
its moved shard was the objection. The allowance is now on what a worker holds of each array.

**Advice.** A refusal for a result that every worker has whole no longer suggests more workers, and one for a kernel's workspace no longer suggests sharding. It names a `memory_limit`. That is a lower bound:
the first figure leaves out what is held beside the work, so there may be a second. Replicating is suggested only if an operand is large enough for that to count as asking.
