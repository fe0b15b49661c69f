# Keeping tests from failing by chance

**Problem.** CI refused four of eight submissions, each by chance. A review sorted 23 such failures.
Five came from the library's own timers, four from a time limit on a crowded machine, two from state
that another test had left, and two from scatter in measured memory. Four were real bugs, so retries
were ruled out. CI took about 29 minutes on 32 cores, and had to stay under 35.

All the figures here are from samples on three busy cores. The totals are **estimates**.

## A new process for each file

| Option | Figures | Verdict |
|---|---|---|
| Restart xdist's worker after each file | Each worker collects every test, in 13 CPU-seconds. For 446 files that is 5,800 | Too dear |
| Fork from xdist's worker | Not built. The worker has a thread, and has imported every test, so what an import does would still reach other files. Skerry also treats a fork specially | No |
| Fork from a parent that has imported pytest and NumPy | Collecting a file in such a fork took 1.3 CPU-seconds, on average | It saves under a second a file |
| A new interpreter, which collects only its file | About 2 s a file, or 1,200 CPU-seconds in all | **Chosen** |

So `pytest --isolate` replaces xdist's loop. It feeds the reports to pytest's own hooks, and the output
is the usual one. Plain `pytest -n` is unchanged.

A test that is collected only after another file's import would be lost in silence, so it fails. We
collected each of the 329 files of plain tests alone, and none lacked a test. The table of rules and
the kernels, which one test walks, are also the same alone.

Nothing records how long files take, since a record goes stale. When no job waits, a new process takes
half of what the slowest file has left. At first that was to divide the cases too. But
`cluster/cases_clusters.py` has 36, and five of them took 302 s, so cases now go five to a job.

## Cores

| Tests | Count | Cores each | Sample | Estimated core-seconds |
|---|---|---|---|---|
| Faults | 1,877 | 2 of their own, and 4 for eight | 44 took 499 s, of which 302 were those five cases | 24,000 |
| Measured | 383 | 3 of their own | 12 took 36 s | 4,500 |
| The rest, with the lint, the site and the wheel | 10,210 | Shared | 127 took 360 s on one core, most of it in starting | 16,000 |

That is about 25 minutes of 32 cores, and 29 with the install. Reserved cores were at most half busy in
most files, so reserving costs about six minutes. The separate stage for measured tests, which left most
of the machine idle, has gone.

We did not try these:

- *Reserving cores for every test.* Most would leave theirs idle, and need several for moments.
- *Running the other tests at idle priority on the reserved cores.* It would waste nothing. But Linux
  shares time between sessions before it looks at priorities, and many tests start new sessions.
- *Two stages.* Each would end with most cores idle. Instead, the reserved jobs go first on three
  quarters of the machine, and the shared ones spread out as those end.

Cores do not keep a test from a neighbour's use of the disk. So the cases of `driver` and `chaos` have
folders in memory, but for the measured ones, and seven files that are about disks. Other folders keep
theirs on disk. Their cases test how files change, or mount something over `/dev/shm`, or seldom write.

## Timers

Replacing `watchdog.now` stops every deadline too, so a real mesh cannot run under it. Each chore
therefore reads that clock through a `Timer` with its name, and `FakeClock` can stop one name alone.
The intervals that are counted in seconds of work still follow the session's own ticks.

| Test | Finding | Change |
|---|---|---|
| `one_persons_dicts_of_many_arrays_cost_the_others_nothing` | It had failed with 1.4 s, and repair was the guess. Eight listings showed nothing. Of 40, one took 1.19 s and the others at most 0.2. With repair's time stopped, 40 took at most 0.14 | Repair's time is stopped. The bound is the same |
| `test_a_job_that_saves_as_it_goes_redoes_only_the_work_since` | It had failed when the rest after an epoch outlasted the next save | That rest now never ends, which is the worst case |

A stopped clock makes every attempt take no time, and so would have made every rest end at once. That
is the easiest case, and would have weakened the second test. So a rest ends only once the clock has
passed its end.

## What was tried

Random samples of 56 reserved tests and 127 shared ones passed. So did the 105 cases that now have
folders in memory, with five expected failures, and 311 of the 383 measured tests. Many of those runs
had two jobs on the same two cores, and yet no sampled test used over half of its time limit. The two
steered tests and the four new tests of timers each passed 20 times on one core beside a busy loop.

## The first whole run

On c59331fb, in a fresh clone on 32 cores, `.ci/run` took 22 minutes, of which the install took two. 13,170 tests passed, 80 were skipped, and 45 failed as expected.
One failed, and that was [a bug](bugs/log-records-kept-arrays.md). Other work shared the cores for some of that time.

The second, on e14c1670, took as long, and only the short campaign failed. A reserve had begun to take over 0.17 s after a fault, between two calls, and the checker charged that to the call before the fault.
It now lets a recovery that begins after a call's end have a cause that came between them.

## A case that starved

CI later refused a run for `moved_link_does_not_lead_out_of_the_store`, which had no end in 60 s at a load of 153. It starts four Pythons in turn, and needs about 6 s of processor time.
On bb67c6d8 a model tester saw it take 6 s when idle, 26 to 32 s with five busy loops to a core, and 73 to 81 s with fifteen. All 17 runs ended.
In the failure, four of the script's threads were waiting for a processor, and a process that only imports had used nine times its usual time. That fits a starved or stolen core, and no wait in the library. The report had neither stolen time nor the script's stack, so it cannot say more.

| What was wrong with the runner | Change |
|---|---|
| It counted jobs, and one job may keep dozens of processes busy | No shared job starts while there are two runnable processes for each shared core |
| 704 cases had time limits and shared their cores | Every case has two of its own, and so have two more files that kill workers |
| What a job left running stayed, on cores that the next job took for its own | Each job runs under a process that adopts its orphans, and ends them. `files.tsv` names them |
| A timeout showed only the case's own stack | It shows every Python descendant's, read from outside, and the time that was stolen. So does a plain test's |

A control group for each job was weighed. It needs root and a writable hierarchy, which a contributor's machine or a container may lack, where adopting orphans needs neither.
Four cores for every shared job was estimated at over an hour, and was not tried.
