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

## Programs over files: `--archived`

The worst bugs of b86cd0c were found by reading the code, and fresh random programs had missed them.
Their arrays were small, came from the driver, and were read after every rounded line, which left little pending.
`archived.py` draws planes picked by integers, dimensions of length 1, indices that are views or come from
files, Zarr and the store as sources and as targets, and writes, deletions, waits and reads between them.
Half its programs have arrays of 10 to 50 tiles at the default thresholds. The data are small whole numbers, so NumPy can
run a whole program alone. Each is then run unfused, and four times fused for the same bits: with ample memory, and under
three of eight limits from 0.1 to 4.5 shards. One fused run in 50 loses a worker. A refusal counts as a failure.

**Against b86cd0c.** Of about 300 programs, 20 failed, and two of those were refusals. We matched each to a known bug by
its shrunk form and its symptom, and did not put the bugs back one at a time. All 21 seeds (with the last row's) pass at 9516872.

| Bug | Seeds |
|---|---|
| A wrong assignment or `add.at` through a view of an index | 9500011, 9500087, 9500091, 9600098 |
| A broadcast or sliced index raises "not contiguous" | 9600064, 9600070 |
| A later write to a loaded index changes an earlier assignment | 9500084 |
| The sign of `fmax` of zeros depends on what is read | 9500120, 9500143 |
| So does the sign of a NaN from a file | 9500036 |
| A halo widens a plane picked from a split dimension | 9800595 |

The halo's bug is still a narrow target. We ran only those programs that join parts of a plane, 815 of about 8,000, and one failed.
No program here can catch the bugs with dates, failed writes, Ctrl-C, `explain` or a swapped store.
None was seen to catch the wrong gather by a transposed index, or the planner's `IndexError`.

**Runs.** They were short, and are far from the 100,000 that we want after a rewrite.

| Commit | Kind | Seeds | Programs | Failed |
|---|---|---|---|---|
| 9bc12c5, with a draft of the first cure below | Archived | From 9,100,000, in five runs 10,000 apart | 325 | 1 lost array, 5 refusals |
| 9516872 | Archived | From 9,300,000, in six runs 10,000 apart | 1,383, on six mesh shapes | 3 refusals |
| 9516872 | Staged | From 8,200,000 | 250 | 0 |
| 05c1d80 | General | From 8,300,000 | 1,000 | 0 |
| 05c1d80 | Archived | From 9,400,000 | 625 | 2 refusals |

None gave a wrong value. The 1,383 reached 29 of the 54 rules: alignment, arrangement, assignment, batched, bounds_check, broadcast,
concatenation, counting, creation, elementwise, gather, line_scan, margin, product, readable, rearrange, redistribution, reduction,
reshape, resolution, rolling, scan, scatter, selection, slicing, sort, transpose, window_reduction and window_view.

**Found and mended.**

- A chunk of over a quarter of the limit was read in tiles of one element, so opening 3 MB took 14 s.
- Seed 9140002 lost an array without any fault. A file is read, and then redistributed. Under a limit the read was stored alone, and a
  save checkpointed it, which cuts its lineage. The result was later dropped as something that could be read again. It is now kept.
- A save computes on the store's threads, which lacked NumPy's settings for errors, so workers printed warnings.

**Found and not mended.**

- An operation's buffers may pass a limit by only 24 MiB, as [the documents say](../docs/memory.md#spill). The first five refusals were of that kind, so chunks
  now have at most 300,000 elements. The next three (9330104, 9330114 and 9350166) all open a file of about 10 MB with a `Replicate()` under a limit
  of under 3 MiB. In the second, the exchange counts 23 MB of buffers beside the read's 9.5. That is within the letter of the documents, but
  b86cd0c ran it, so the campaign goes on reporting such refusals.
- Seed 9400200 is refused a load that needs 32 MiB under a limit of 211 KiB. Seed 9400542, on 1x4, is refused an assignment by an index from a
  file, and told that it needs 17.8 MiB under a limit of 3. That is within the 24 MiB, so the documents do not excuse it. Neither cause is known.
- Once, a worker printed an ignored `AttributeError` from `Scratch.__del__`. Our guess is a signal within `__init__`, after a kill.

## The second campaign

Every program is now checked against NumPy, and run again for the same bits: compiled and not, on one thread and on several, with a
tenth of the memory, and with a worker killed. The kinds are mixed, two archived and two general to one staged. An archived one is also
planned under eleven limits, with and without spill, and run once beside its dry run.

**Could they have found the last bugs?** The scheduler has been rewritten, so its bugs cannot be put back one at a time. We ran today's
generator against b86cd0c, which has all 23 cases of that round's reproductions. To find each bug soon, we ran only the programs whose
text has its kind of line, and left out the lines that would fail first for another. Each failure was shrunk, and matched by its form and symptom.

| Cases | Bug | Seed | Drawn until then |
|---|---|---|---|
| 3 | A cyclic point gives made-up values | 12000415 | 416 |
| 1 | It makes the planner raise `IndexError` | 12000501 | 502 |
| 1 | A gather by a transposed index | 12110544 | 545 |
| 1 | An assignment by one | 12010052 | 53 |
| 1 | `add.at` by one | 12010202 | 203 |
| 1 | A gather by a broadcast index raises | 12150280 | 281 |
| 1 | An assignment by a sliced index ends the mesh | 12010037 | 38 |
| 1 | So does assigning a loaded index through itself | 12010004 | 5 |
| 1 | A later write to a loaded index changes an earlier assignment | 12148428 | 8,429 |
| 2 | A failed function, or a failed read, writes zeros to a file | 12040009, 12040033 | 34 |
| 5 | Dates and durations: `where`, `initial`, integers searched among them, `pad`, a list searched | 12080095, 12080171, 12080072, 12080027, 12080112 | 172 |
| 1 | The sign of `fmax` of zeros depends on what is read | 12020018 | 19 |
| 1 | So does the sign of a NaN from a file | 12130058 | 959 |
| 1 | `explain` uses up a generator | 12070001 | 2 |
| 1 | Ctrl-C in a write parts an array from its views | 12060042 | 43 |
| 1 | A swapped store is not noticed | 12050016 | 17 |

All 23 are caught, but the later write to an index only about once in 10,000 programs. The three cyclic points are one bug, and no program goes through xarray. The lines for failed writes, dates, `explain`, Ctrl-C and the
swapped store were written with those bugs in mind, so catching them says little of the next ones.

**The harness had faults of its own.**

- Ctrl-C was missed in 43 programs of 43. A shell starts a background job with that signal ignored, so nothing had been interrupted.
- Once it worked, it landed at any line, also the first of a `finally`, where Python never runs a handler. It now lands only where a real one can.
- A program cost about 6.7 processor-seconds, much of it to start workers again after the kill. They had been compiling the library's source each time, and
  two machines were restarted where one would do. Now the unfused mesh spans two machines in two chunks of three, and the fused one in the third.
  That gives 4.8 to 5.6 on a machine that was several times overloaded. The dry runs are the library's own planning, and we left them.

The five programs that were refused for memory now run, since a batch falls back on single steps. They are tests, in `tests/programs/kept`.

### While the library was still changing

About 3,500 programs ran on nine commits. They found these, which are mended and kept as tests:

- **A wrong value.** In seed 11700426, `s[-1] += v` read uninitialised memory, since a view of no dimensions took the empty tuple for "no overlap".
  It needed tiles of three elements, and we could not reach it at the default thresholds.
- A `ZeroDivisionError` in planning, when a limit was halved until it was 0.
- A slice that was refused under more room, for the sake of an optional cache.
- A sixth of the archived programs differed from their dry runs, mostly as a real run ends a batch where a dry one did not. It is now about 1 in 450.

### The totals

**We ran 56,558 programs at 7d26df4, and not the 100,000 that we wanted.** Of those, 55,214 ran on 47 machines of eight cores in 23 minutes, from seeds
23,400,000 to 28,099,999: 20,573 archived, 23,220 general and 11,421 staged. That took 8.6 processor-seconds each, where we had planned on 5.
The other 1,344 ran on one computer, from seed 12,300,000, and none of them failed.

No program gave a value that differed from NumPy's. But 104 failed some check:

| Programs | What | Since then |
|---|---|---|
| 1 | A rolling `nanmin` gave a zero whose sign depended on the tiles (24400304) | Mended |
| 1 | A rolling sum gave one NaN whose sign depended on fusion (27701100) | **Open**, and against the promise of the same bits |
| 1 | The planner raised `RuntimeError` for an empty array under a limit of 201 bytes (25400603) | Mended |
| 1 | Workers held 8,194 bytes where 6,858 were planned (24200689) | **Open**, cause unknown |
| 20 | Refused under a larger limit, with `spill=False` | **Open**; see [planning for memory](planning-for-memory.md) |
| 46 | Differed from the dry run: 27 in bytes spilled, 12 in the peak, 3 read, 3 computed (2.2 to 3 times), 1 moved. None passed its limit | **Open**, not looked into |
| 11 | A long FFT was refused under a tiny limit, for its workspace | As documented |
| 3 | So was a join of files with unequal chunks, whose common chunk is about 10 MB | As documented, but the library chose that chunk |
| 13 | So was the harness's own file with chunks that large | The harness now caps them |
| 7 | A worker was killed just before the harness deleted a chunk on purpose, so the recovery refused, as it should | The harness still counts that |
| 1 | NumPy's side accepted groups of the wrong length | The harness is mended |

One program is in two rows. So `make programs` can still fail, about once in 600 programs.

They reached 52 of the 54 rules. The rarest were `q_times` (397 programs), `projection` (425) and `tall_qr` (495). None reached `whole_rows`, which needs an FFT of
a line of over a million elements, or `slab_alignment`, which saves a factored array in slabs. The few small fixes after 7d26df4 have met only the tests.

## After the compiled kernels and the shifted plans

2,004 programs from seed 8100000, on a busy machine, gave no wrong value and no differing bits. One dry run was too low: seed 8101089 transposes a Zarr array into a store under a limit of 15,668 bytes,
and read 116,736 bytes where 73,728 were predicted. It fails alike at 1df7273. It has [since been fixed](bugs/halo-rounds-decode-again.md).

`make suites` found two things at the same commit. `isclose` had lost NumPy's warning of a tolerance that is not finite, since scalars were typed by an example.
And xclim crashed on NumPy's own arrays, as tests had filled Numba's cache at once. Both are mended, and those two tests were run again. The rest of all five parts passed, and so did `make nfs`.
