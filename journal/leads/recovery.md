# Leads on recovery that got no case

A model followed these up. The others are among the bugs.

| Lead | What was done | Outcome |
|---|---|---|
| A cancel during a vote gives a function blanks | A rank was held just before or after a vote until the cancel came, in 12 ways: two ranks, `map_blocks` with and without an error in the data, and `local_map` | No blanks, and the right value or error each time |
| Other steps are steered by damaged spill | Every spill file of one worker was overwritten at ten moments of each of 17 operations | [Two failed](../bugs/damaged-spill-steers-a-step.md). `label` and `solve` did not fit the limit, and were not tried |
| A warm-up passed 90 s among 200 saves | Nothing: it was at 444eece, and left no stack | Unexplained |
| Seed 62001: `cancel()` raised beside a paused worker | Read | failures.md says so, where a live array came from a function |
| Seed 62001: "could not start: the head was lost" | Read; the record has gone | Five failed attempts raise. [A reset](../bugs/reset-at-the-head-ended-a-mesh.md) no longer begins a recovery |
| Seeds 62001 and 94104: small saves of 31 and 41 s (P212) | The second record was read | Two runs of `store init` beside it, which had nothing to do, took 18 and 19 s, and a repair 47 s. So the machine or its disk had probably stalled. Not reproduced |
| Seed 94103: a restart for no reason (P130) | The record was read | Work had been cancelled 18 s before. [The reason is now logged](../bugs/no-successor-and-no-reason.md) |
| A slow machine's successor wins though a log was lost | Read | True, and it would cost a restart. It no longer wins then. There is no test |
| A cancel as a slow machine is replaced; `secure` after a `PlanError`; an unpinned save cuts the lineage; `persist()` trusts an unread checkpoint | Read | Each had been fixed |
| A successor repeats reads that no live array needs | Read | It does. If one fails, all restart, as recovery.md says |
| `Claim` counts the pins of `verify`, or a bucket's rounded ages, as life | Not tried | At worst a name is refused, or a checkpoint stays |
| The audit's blocks have no checksum; `_conclude` lets writers skip their fence | Read | Both had been fixed. Writers now go by `Mesh._turnover`, which counts promotions |
| A function gets blanks from a damaged source | Read | [Fixed](../bugs/function-run-on-blanks.md) |
| `Baselines` rests, and a checkpoint begins no epoch | Read | It no longer rests once the session needs an epoch. At worst it cost a restart |
| A retried save skips the check for a later one that was removed (P109) | Read | It does, but it takes the very next stamp, so the removal wins and the save raises as it commits |
| A clock that jumps forward leaves a Slurm job's deadline early | Read | True. The mesh then checkpoints and moves early, which loses nothing. To believe the later reading would [miss the limit](../bugs/time-limit-missed-after-a-clock-went-back.md) |
| Waking takes 120 s to raise while the bucket answers 503 | Not tried | The tester saw it raise, so it is late but no hang |
