# The rows of the ledger that had no verdict

Each row was compared with the other `suspects-*.md` pages and the bugs' own. These had none.

| Row | Verdict |
|---|---|
| An error took 37 s while the driver planned | [Fixed](bug-driver-did-not-watch-while-busy.md) for planning. That entry says what is still open |
| More room can fail a program | Both causes are fixed: [the lean schedule](bug-more-room-missed-the-lean-schedule.md) and [a stored array](bug-stored-array-crowds-out-the-next.md) |
| Spill may pass the limit if the pager is late, or without `userfaultfd`; the test of time series was not checked there | Real, and [partly fixed](bug-late-pager-passes-the-limit.md). The test now checks the limit on every kernel |
| Buffers do not spill | Real, and [open](bug-large-chunk-under-a-tiny-limit.md). A codec, an FFT or a user's function makes its own buffers, for a whole chunk or line. So the random programs' excuse for those refusals has to stay |
| `x = x + x.T` takes 2.05 shards | [Fixed](bug-move-read-as-a-view.md), but for [short rows](bug-moves-that-still-hold-two-shards.md) |
| A function that depends on the clock or a file | See [its entry](bug-element-read-twice.md) |
| The campaign draws fewer jobs in panels | Still so: a weight of 2 where it was 3. They are still drawn, and no fault is known behind it |
| An error in a call that recovers has 120 s | Still so in the checker. **Not settled** |
| `time_out` never struck | Jobs have run out of time since, at seeds 4405 and 5108 ([the checks](promise-checks.md)) |
| A second `close()` hung | [Fixed](bug-signals-left-locks-held.md), with a case |
| Seed 24200689 | [Fixed](bug-scratch-of-a-short-sort.md) |
| Agents that ended with no fault; two bounds on Python 3.13; the forty drivers on a crowded computer | **Not settled.** No cause is known for the first two, and the last still depends on the load |
