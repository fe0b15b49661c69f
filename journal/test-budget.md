# Fitting the tests into ten minutes on two cores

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
