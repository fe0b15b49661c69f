# The rows of the ledger that had no verdict

Each row was compared with the other `suspects-*.md` pages and the bugs' own. These had none.

| Row | Verdict |
|---|---|
| An error took 37 s while the driver planned | [Fixed](bugs/driver-did-not-watch-while-busy.md) for planning. That entry says what is still open |
| More room can fail a program | Both causes are fixed: [the lean schedule](bugs/more-room-missed-the-lean-schedule.md) and [a stored array](bugs/stored-array-crowds-out-the-next.md) |
| Spill may pass the limit if the pager is late, or without `userfaultfd`; the test of time series was not checked there | Real, and [partly fixed](bugs/late-pager-passes-the-limit.md). The test now checks the limit on every kernel |
| Buffers do not spill | Real, and [open](bugs/large-chunk-under-a-tiny-limit.md). A codec, an FFT or a user's function makes its own buffers, for a whole chunk or line. So the random programs' excuse for those refusals has to stay |
| `x = x + x.T` takes 2.05 shards | [Fixed](bugs/move-read-as-a-view.md), but for [short rows](bugs/moves-that-still-hold-two-shards.md) |
| A function that depends on the clock or a file | See [its entry](bugs/element-read-twice.md) |
| The campaign draws fewer jobs in panels | Not real. The weight is 3 again. Seeds 6105 and 6110 to 6112 ran with it, in all eight kinds of lane, and 20 such jobs ended with no violation of theirs |
| An error in a call that recovers has 120 s | The check was loose, but hid nothing that is known. A `MeshError` or `StoreError` from such a call now has 30 s from the last fault, like any other. In the records of 21 lanes, 246 calls recovered and none ended with either, so only a forged record has tried the rule. A recovery that works still has 120 s: 27 took over 30, and the longest 84 |
| `time_out` never struck | Jobs have run out of time since, at seeds 4405 and 5108 ([the checks](promise-checks.md)) |
| A second `close()` hung | [Fixed](bugs/signals-left-locks-held.md), with a case |
| Seed 24200689 | [Fixed](bugs/scratch-of-a-short-sort.md) |
| Agents that ended with no fault | Not seen again, so no cause is known. The kept records of the checks have about 600 starts of meshes on clusters, under loads of up to 400. All 14 messages that blamed an agent or a pilot came with a fault of that very machine. Forty drivers then ran 79 jobs, in two runs, with no recovery |
| The forty drivers on a crowded computer | The test was wrong. It failed again at bd40415, on four busy cores: all 41 jobs were right and the queue drained, but the notebook got its mesh 35 s after the run's 60. It watches for its lease only until the run ends, so it gave up after 36 microseconds. A copy that watched for at least 20 s passed once: its notebook came later still, and gave way after 8.7 s. A second reader checked that change and made it: nothing differs if the notebook gets its mesh 20 s before the end, and the lease must still be given up |
| Two bounds on Python 3.13 | **Not settled.** No cause is known |
