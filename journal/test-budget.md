# Fitting the tests into their time

**Problem.** `make test` must pass on two cores in ten minutes, of which `pip` takes about 85 s and
`mypy` 30 s. The tests had grown to 2,200 CPU-seconds. We charged each test with the CPU time of its
whole process tree, since most of it is spent in workers, which a profiler of pytest never sees.
All figures are from a busy machine.

| Where it went | CPU-seconds | What was done |
|---|---|---|
| The rule checker | 1,030 | The count of plans is a power of the count of mesh axes, so one draw on 2x2x2 cost 2.7 s. Every case still runs on (3,) and on 2x3, and the simple ones under every plan on (3,). `make rules` is unchanged |
| BLAS's threads | 2.5 for each script that imports NumPy, on 32 cores | The tests get one thread |
| Compiling the source | Not measured alone | Images often set `PYTHONDONTWRITEBYTECODE`, and then every host compiles the library. `make` unsets it |
| 512 workers, MPI on Ray, and the same fault on a second mesh | About 70 | Moved to `--thorough` |

**What did not help.** `pip --no-compile` and then `compileall` on both cores, without the packages'
own tests: 56 s and 26 s, against 81 s for plain `pip`.

**What an empty environment found.** Open MPI will not start without `HOME`, which a system service
lacks too. And the tests that cut links were skipped in silence on a machine without `ip`.

`make thorough` runs every long form.

## Again, on 32 cores: CI took 34 minutes

**Problem.** The tests had grown to 7,519, and CI ran its parts in turn: `pip`, the lint and the
wheel, the tests on 12 jobs, the measured tests on 6, the site, and `deploy/`. We wanted 15 minutes,
and a check of five minutes for use before a merge. Every figure here is from a machine that had
other work, so times on the clock are too long.

**The roofline.** At 2c79208e the first stage took 15,100 CPU-seconds, and the measured stage 1,640.
With the other checks, that is over nine minutes of 32 cores. On 28 jobs the first stage took 845 s,
with up to 150 threads ready to run. On 10 jobs the measured stage took 233 s. No test failed.

| Change | Before | After |
|---|---|---|
| 24 jobs in place of 12, and 8 in place of 6. Both are fewer than passed, to leave slack | 1,818 s and 271 s | 949 s and 219 s (all four simulated) |
| Measured cases start first, by their time limits | 219 s | 162 s (both simulated) |
| `pip --no-compile`, and then `compileall` on every core | About 180 s | 145 s on six busy cores, with the extras for the site and `deploy/` too |
| The site's sidebar leaves out the journal's 558 entries. Each page had a copy | 0.7 s a page; we stopped Sphinx at 365 CPU-seconds, with a third left to write | 458 CPU-seconds for all of `make site`, with the pages' examples |
| The lint, the wheel, the site and `deploy/` run beside the first stage, two at a time | The wheel and `deploy/` took 190 s, and the shorter site 357 s, in turn with the tests | They add only their CPU time. Under 16 jobs they still run in turn, so as not to starve the tests |
| `gc.freeze()` after collecting, with no collection of garbage until then | 17.2 CPU-seconds to collect in each job, and 10.1 s of garbage collection in three sample tests | 11.9, and 3.0 with the one collection before the freeze |
| The check that every rule is forced starts first | It took 140 s, and could start last | Not measured |

"Simulated" means that xdist's work stealing was replayed 20 times on each test's time in those
runs, varied by 30% each way. It overstates the time on 12 jobs, where each test would be quicker.
From these figures we **estimate** 17 to 22 minutes for CI. At e0d0f72e, in a fresh clone, the set-up then took under three minutes and the first stage 710 s.
At ccdec938 all of CI took 18 minutes. One measured test failed: as a mesh's first workload, `ffill` takes 25 MiB that it has not declared, where 24 are allowed.
It does at 1df7273 too, and takes 20 MiB after a small `ffill`. That mesh now begins with one, so the order no longer decides.

**`make quick`** leaves out the cases, the measured tests and the folders of faults and campaigns. So
a new test or folder is in it unless somebody takes it out. Its 5,395 tests and the lint took 4,690
CPU-seconds on six cores, from which we **estimate** four minutes on 32. That run left out
`test_shipping.py` and `test_imports_that_*.py`, which took 2,880 s and were being replaced.

**Wrong guesses, and what we left alone.**

- *Most tests only wait, so many more jobs would help.* On 28 jobs the cores were already over 88% busy.
- *uv is a free gain.* It fetches and unpacks everything in 12 s, and 14aa6c12 used it. But
  `test_a_library_that_workers_must_import_counts_against_the_limit` then failed every time, with 310 MiB
  where 280 are allowed. Importing flox had 132 MiB of files resident, against 93 MiB after pip.
  Copying the same libraries in small writes brought that to 94 MiB, and the test passed. So uv's
  writes probably leave larger folios in the page cache. We went back to pip. A user who installs with uv
  may see those 40 MiB too, which are clean pages that all workers share.
- *The cases' interpreters are the cost.* An interpreter with a 2x3 mesh takes 2.4 CPU-seconds, so all
  700 take under a minute of 32 cores. We made no tables for that reason alone.
- *Start the longest first in the first stage too.* Ordering by time limits gained nothing (955 s
  against 949 s, simulated). A file of recorded times would gain 62 s, and would go stale.
- *`test_xeofs[EOF]` fails when run alone.* One reading saw it fail, and kept no message. It passed
  alone in over 25 runs: under 16 hash seeds, on one core, with an empty cache of loops, with
  another BLAS kernel, and without flox. Its errors are 1e-10 of its tolerance, and it gathers 108
  elements where 216 are allowed. We do not know why it failed.

**One failure that is not explained.** In the run of `make quick`, `test_some_steps[region-s3-pause]`
in `tests/io/formats/test_sweep.py` failed at step 4. The paused writer's output ended with no
outcome, and it printed no error. The test did not record its exit status. To get that, we ran
the step 12 more times, and it never failed. The test is unchanged.
A model later sent SIGHUP to that paused writer at each of its 12 steps. It always ended in just that way, with
no outcome and no error, and every element of the store was old or right. A shell's exit sends that signal to a
stopped process, as in [chaos.md](chaos.md). The pause also passed at all 12 steps. So a hang-up fits, and loses nothing,
though it is not proved to have been the cause.
