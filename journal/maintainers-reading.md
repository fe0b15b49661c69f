# A maintainer's reading

**Problem.** The code was written fast and by several hands. A model that wrote none of it followed `x @ w` from
the user's line to the socket and back, then read on through `src/`, asking what would trip its next
maintainer. `vulture`, `coverage`, the import graph and a search for repeated lines helped. What that reader
passed over had [readers of its own](#a-second-reading-algorithms-and-kernels).

## Wrong answers

All came from one smell. `Value.permuted` says that NumPy's array in its place might not be in C order, which
decides whether a reshape is a view. It describes an *array*, but sits on a value, which arrays share, and a
dozen functions set it by hand. No element was ever computed wrongly, but a write could show through a reshape
where NumPy's would not, or the reverse. Each has a test in `tests/api/test_views.py`.

| Found by | What |
|---|---|
| Reading who sets the flag | `np.einsum("ab->ab", x, out=y)` gave `x` the order of `y` |
| 469 expressions, on operands in 8 orders | Seven results were taken to be in C order: `pad` by 0, `full_like` with a shape or an array, `vecdot`, `matrix_power` to 0, indexing by a transposed index, `histogramdd`, `nanquantile` |
| Making that sweep a test | If a doubtful reshape outlived its base, the *next* operation raised, whatever it was |
| 18,000 random scripts of views, writes and `del` | `ravel` of a strided line and `ascontiguousarray` guessed; a read-only view could be assigned to itself |

After the fixes, 36,000 such scripts gave one difference, which is meant: a reshape of a broadcast whose base
has gone is a writable copy, where NumPy's may be read-only. A new function can still forget the flag. `make thorough`
tries the lines of `test_against_numpy.py` in three orders to catch that.

Two tests could fail by chance, both through meshes that other tests had left open. One counted a checkpoint
as its own read. The other patched a class, and another mesh's idle thread acted on the patch.

## Mended

- **Folders.** `driver` had 21 modules side by side and `kernels` 22. They now have 9 and 12, and folders for the rest.
- **Flags.** Nine of `Value`'s meant something only while it was lazy. They are now one `Laziness`, which goes
  when the value is stored. `Step` had a trait that it never declared, `in_order`, which was found by `getattr` and
  by a list of kernels. `Program.depth` was a boolean, and `Program.owner` had no type.
- **Imports that point up.** Printing and the dashboard reached `diagnostics` through strings, unseen by
  mypy and the import check. They are now imports, and `pyproject.toml` lists the three exceptions.
- **Long files.** `api/methods.py`, `api/standard/ranges.py` and `driver/current.py` came out of the three longest.
- **Two of a kind.** Four caches of a kernel's step, three homes for `prctl`, and two each of: the task that asks
  for faults, the layout of a lone chunk, the table from ufunc to monoid, a batch's length, reading
  `/proc/PID/stat`, polling one socket, and the name `Wanted`. `api/files.py` now calls `publish`.
- **Dead code.** None was found: all that `vulture` lists is public, or is called by name. Coverage showed public
  functions that no quick test ran, such as `det`, `fftfreq`, `from_dlpack` and `Explanation.why`. Those tried
  were right, and now have tests. It says little about workers, which are killed before they can report.

**Nothing else changed.** The main job and a job of windows, padding, scans and QR were planned on three mesh
shapes, fused and not. All 19,709 instructions, with their drops and memory levels, were the same before and after
the restructuring.

An add took 15.3-16.9 us afterwards and 19.8-22.7 us before (`benchmarks/micro/latency.py`, 32 cores, seven runs each, in
turn). Other changes came between the two, so that shows only that nothing was lost.

**From a fresh copy, with only `PATH` set, on two cores,** `make demo` took 89 s and `make test` 340 s. One test of 1,742
failed, since it started Open MPI without `HOME`; it now sets that. On a machine with a load of 60 or more,
four tests on Ray had failed too, as hosts took over 20 s to start.

## Left, and why

- **`Step` still has thirteen booleans**, now sorted under the questions that they answer. They are independent facts
  that one engine reads. Enums would forbid a few mixtures, but `emit` reads them for every instruction.
- **Instructions, and `Program._mark`, are plain tuples.** Named ones are slower to make and to pickle.
- **`Program.chores` and `before_next`** look alike. The first is filled by finalisers and may run at any flush;
  the second may start a recovery, so it runs only before an operation.
- **`Array`'s methods find their functions by name.** The functions return arrays, so one direction must be late.
- **`api/array.py`, `driver/program.py` and `driver/mesh.py` are a little over 300 lines.** Each is one class,
  and a further cut would make a base class with one child.
- **`diagnostics` reads private fields, and `explain` copies values by `vars()`.** It is meant to see inside. A new
  field of `Value` that can change must be copied in `twins.py`, as `Laziness` is.
- **The live page finds the lost rank by parsing the error's text.** It only colours a square.
- **Repeated lines** are nearly all NumPy's signatures, which must be spelt out for `inspect` and the reference.
  The loop that writes to a socket is in `Channel` and in `Link`: they differ after a partial write, and the second
  is hot. `AllReduce` and `TreeGather` share three lines of arithmetic.
- **A disk's link dials with its own loop**, not `auth.call`, which dials again after a reset. Changing that
  would change how soon a save gives up on a disk.
- **`/proc` is read by hand, not by psutil.** It is a few lines, and every host would have to import it.
- **`formats/zarrs.py` and `interop` use other libraries' private names**, where those have no public way. Their
  versions are pinned in `constraints.txt`, and the tests use the real ones.

## A second reading: algorithms and kernels

Another newcomer read all of `algorithms` and `kernels`, with `driver/routed`, `driver/special` and `api/ordering`,
and tried each suspicion on workers against NumPy. About 4,700 random cases of indexing, sorting, look-ups and
windows, on ragged, reversed and transposed shards with tiny buffers, found no fault in the routing. The faults were
in the arithmetic around it. Each has a test that fails without its mend.

| What | Why |
|---|---|
| **Fusion, or a read on the way, changed the bits of a thin product**, such as `roll(x.T, 1, 0) @ w` | A block that lay by columns was left so, and BLAS then adds in another order. A lazy shard's tile may lie either way, but once stored it is in C order. The kernel now asks how the shard will lie |
| Fusion changed what NaN, or a float out of range, became as `uint32` | NumPy's vector loop and its plain one disagree. The cast now goes through `int64` |
| **`histogram2d` and `histogramdd` with boolean or narrow weights wrapped round**: a count of 1,013 came out as -11. So did `histogram` with boolean ones | They were added in a narrow integer |
| `bins="auto"` and its like were often one bin off for `float32` | The quotient is a whole number but for rounding, and we rounded in other places than NumPy |
| Quantiles with a `float32` or `float16` `q` picked a neighbour | NumPy works the place out in the dtype of `q` |
| `averaged_inverted_cdf` gave NaN just below an infinity | It interpolated towards the next element, with a weight of 0 |
| `interp` gave a number for NaN, if the last worker held one knot | NumPy does that for a table of one knot |
| `interp(left=-0.0)` found the plan for `0.0` | Plans are found by equality |
| `binomial` of nearly 2**63 trials gave 0 | The count went through a float. From 2**62 it is now refused |
| `np.add.at` refused a slice | The key was checked as if it were an operand |

After the first mend, 804 pairs of a lazy operand and a reader of it were run fused and not. Only the casts
differed, which is how they were found.

The product's mend is on the main job's path. At "medium", old and new in turn six times each, with most of the other
late mends too: `run` took 7.4 to 8.8 s before and 7.3 to 8.5 after, and a warm one 7.2 to 8.3 and 7.1 to 8.0. **The warm
median rose by 5%**, and by 9% in three earlier turns. Seven turns on another computer showed no steady difference.

**Left.** The median or `unique` of complex numbers with a NaN gives `nan+0j`, where NumPy keeps the other part, and
a complex median that is infinite may differ likewise. `beta` with both parameters under about 1e-308 gives NaN.
`ufunc.at` refuses casts that NumPy makes unsafely. Where NumPy itself overflows in `float16`, as in `bins="scott"`, we
do not follow it. No dead code or second mechanism was worth a change.

## A second reading: the store's protocol, and MPI

Read against promises 3 and 4: `store/protocol`, `catalog.py`, `repair.py`, `saving.py`, most of `store/disks`,
`transport/mpi`, `health.py`, `watch.py`, `deadlocks.py` and commit `7c17312`. No way was found to lose a save
that had returned, or to load a stale or mixed one, with one disk failed at a time. That is a reading; the
model was not extended. Each of these was shown by a test before it was mended.

| What | Mend | Test |
|---|---|---|
| Under MPI, a cut from a rank that computes was seen only when it ended | [Echoes](mpi.md#a-cut-from-a-rank-that-computes) | `test_mpi_faults.py` |
| **So it was under TCP,** before their first message. The lower rank calls, so the higher had no socket to ask about | It probes that machine, as under MPI | `test_faults.py` |
| After a failure that the driver declared, such as a refused `local_map`, `recover()` queued for all its first cores, though a machine had gone | Every failure is told to the launcher | `test_ray.py`, which also replaces the mocked test of a failed replay |
| A save that was overtaken removed the link `<store>/<name>` to the one that won | It learns which is current | `test_round_trips.py` |
| Since `7c17312`, an only disk that fell silent let `NoQuorum` out, even from a save that had committed | The save returns, and `verify` reports a `StoreError` | `test_lost_disks.py` |

Two waits had no end, and now have one (`test_found_by_chaos.py`). One file that hangs in a shared folder held the
driver, if a small write beside it still ended. It now gets the two minutes that a server gives a call, or an hour if the
call goes through all of a version's chunks. And a load that is slower than a loop of saves over its name gives up.

**Left,** and seen by reading alone. Two saves may set the link in the wrong order, which `repair` puts right. And Ctrl-C
just as a recovery's hosts have started makes the next `recover()` queue as a new mesh does.

**Two short campaigns followed** (seed 555814, ten chosen harms and then nine). The first, of 33 faults, had
seven violations. Five were the reader's mistake: `cut_pair` was asked of lanes with no cluster, which ended them.
The other two are one wait. The head was paused, and a recovering mesh took all four cores of the
first machine to rejoin. A new mesh that asked for three machines then queued for 140 s, beside 8 free cores on two,
until the pause ended. A recovering mesh now waits up to 15 s while more than one of the machines that it asked for is
missing (`test_queue.py`). To let a new mesh take fewer would have broken `machines=`. The second campaign, without
`cut_pair` or the cluster's lane, had 51 faults on two lanes of MPI and one of TCP, and no violation.
