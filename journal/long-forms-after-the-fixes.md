# The long forms of the tests, after the fixes

`make thorough` has still never been run whole. These parts of it were run, on a machine whose load was about three times its cores.

    pytest --thorough --timeout 3600 -m "not measured"
    python -m tests.programs.campaign --count 10000

| What | Commit | Result |
|---|---|---|
| 4,350 of the 6,753 tests, in 90 minutes on seven processes | 8863be6 | Four failed |
| 87 of the other 107 that have a long form, leaving out the rule checker, the sweep of writes and the store's model | ac9e370 | None failed. Ten were still running after 20 minutes, three sweeps of signals among them |
| 300 random programs | 8863be6 | Five failed, all in a dry run's counts |
| 1,075 random programs | 33832c6 | None failed |
| 910 of the tests in `tests/ops/rules`, in 82 minutes on four processes | cb794ee | `test_operator[ipow]` failed, for a scalar exponent |
| 1,904 random programs, from seed 71000000 | cb794ee | Two failed, both in a dry run's counts ([one](bugs/dry-run-missed-a-writers-passes.md), [the other](bugs/product-recomputes-flattened-maps.md)) |
| 1,240 random programs, from seed 72000000 | 9deafc8 | None failed |
| Over 600 random programs, from seed 81000000, until their machine was shut down | About 2a58c4d | Two failed, both in a dry run's counts. [One is fixed](bugs/block-of-rows-not-counted.md). Seed 81000022 spilled 1 KiB more than its bound, and 13 replays did not |
| 536 random programs, from seed 83000000, in 17 minutes on five processes | 440e02f | None failed |
| All five commands of `make suites`, on two processes | 0d9ae88 | None failed |
| 178 of the tests in `tests/ops/rules`, about a tenth, in 40 minutes | 0d9ae88 | None failed |
| 181 random programs, from seed 91000000, in 40 minutes on the same five cores | 0d9ae88 | None failed |

Not run in their long forms: much of the rule checker, 182 of the 263 in the sweep of writes (but see [the writers' reading](readings/writers-again.md)), and the tests that measure.

| Failure | Cause |
|---|---|
| `test_a_cut_before_there_is_a_link_while_the_peer_computes` | [A fix of ours](bugs/probe-dropped-by-its-listener.md) had let a cut go unreported |
| `test_operator[ipow]`, and the five programs | [The handlers of errors in data](bugs/errors-that-never-came.md) |
| `test_a_mesh_that_hears_nonsense_from_its_driver` | Probably [a second order to start](bugs/second-start.md) |
| `test_a_damaged_message_is_never_believed` | The test. In 7 of 500,000 trials the damage copied a whole message, which is rightly believed. Each message must now be a whole one that was sent, in its place. A second reader checked that, and saw it fail without checksums |

The short forms pass in all of these, so run the long ones after any change to deadlines or links.

## The outside check's own cases, at 03a4160c

On a machine whose load passed 200, 231 of the 232 that need no large mesh passed unchanged. The other is `ctrl_c_in_wait_leaves_the_meshs_lock_held`, which is itself wrong.

Of the reproductions from earlier audits, three fail as they do at 212931b: one needs `bottleneck`, and two are documented differences. One file of them did not run, as it imports the tests.
`files_open_in_parallel_beside_a_dask_client` failed once. Its script then failed in 5 runs of 40, in 4 at 212931b, and in 4 with Dask's arrays in place of ours. [xarray's opening is not safe on threads](../docs/reading.md).
