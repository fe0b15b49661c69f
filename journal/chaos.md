# What the campaigns of faults found

**Problem.** Every fault had a test, written by whoever wrote the code, with one driver and one
fault on a fresh mesh. Nothing ran drivers side by side through a long series of them.
docs/reliability.md describes the harness, and has the last counts.

## Found in the library

| What | How it showed | Mended by | Test |
|---|---|---|---|
| Two sound chunks under each other's names **loaded as a wrong array** | Suspected from reading; with the mend taken out, a lane reports wrong values | The commit record holds the start of each chunk's checksum | `test_found_by_chaos.py` |
| A stuck disk held a save for two minutes; a stuck shared folder, **for ever** | The first was a known limit, and the second came of reading it | See below | The same |
| A recovery **waited beside free cores** until the cut healed, 135 s | Three times in the first six clusters. The other mesh had recovered first and filled a machine, and `machines=3` still held | A recovering mesh gives up its spread after 6 s, and its grudges against machines after 30 | `test_queue.py` |
| Under `"recover"`, a read **hung for ever** after a recovery | Once in about 1,900 faults, and after a campaign had passed. A formula was stored after the read in its batch, and only a batch's last instruction was asked again | The replay asks the batch's last question, wherever it stands | `test_resumed_reads.py` |
| Ctrl-C **cost the mesh and its arrays** | 5 of the first 29 landed while a batch was pickled, and `recover()` then refused | Ctrl-C is held back for that moment | `test_ctrl_c.py`, which can try every point of an expression |
| Ctrl-C **hung the driver for ever**, or came out as a `RuntimeError` | Twice in about 50 bursts of Ctrl-C. It landed in `threading.Condition`, which is Python, between taking the lock and the `with` | The session waits on plain locks. The test of every point had looked only at our own files | `test_ctrl_c.py` |
| A bucket that fell silent in a load was reported **after 49 s** | The first S3 lanes. Each array of a dict waited anew, and then the driver did: 72 s for three, and 36 s for a save | A silent disk is waited for once in a load or a save | `test_found_by_chaos.py`, long form |
| Under MPI, **a cut between two machines went unseen** at the default deadline, and recoveries kept both | By the long form of an old test. The kernel gave up the probe's call after 13 s, and the next call passed for an answer | A call that has not connected is unanswered | `test_mpi_faults.py` |
| MPI **aborted in silence** with unequal numbers of workers on machines of one host name | The first MPI cluster. Open MPI files a machine's facts under that name | Not mended: the refusal says what to do | `test_mpi_faults.py`, long form |
| `Mesh.close()` **hung** while a stand-in disk was frozen | Once in 13 freezes. The disk's server, caught in a write, outlived SIGKILL, and was waited for | The wait is 2 s | `test_found_by_chaos.py` |
| Ctrl-C **failed the mesh** a moment later | Once in about 1,000 interrupted calls. It fell between making a value and counting it, so the next got the same name and was dropped in its place. The test of every point read each result only once | The count comes first | `test_ctrl_c.py` |
| `isin` gave a **wrong value** for integers above 2**53 among 32 floats or fewer | One random program in about 15,000, and only because NumPy's answer was wrong in other places. The kernel called NumPy's `isin`, which takes two integers that round alike for a match | They are cast first, in the reference too | `test_hard_values.py` |
| A save **waited** for as long as a stopped process held a disk's lock | The timeout lost its number on the link, so the disk was waited for anew at every step | It counts as silent, and is given no chunks | `test_found_by_chaos.py`, long form |
| `recover()` **queued** until a cut healed, beside free cores | It followed a replay that had been refused, after which the launcher asked as for a new mesh | A failed replay counts as a failure | `test_ray.py` |
| A silent bucket was again reported late, **after 36 s** | Each worker waited once, but not at the same time: one that had nothing left to read of an array waited for the others, and then for the bucket | After each array the workers pool what they know; see below | `test_found_by_chaos.py`, long form |
| With the head cut off, a driver could hear of its mesh **after about 32 s** | On 16 machines it took 27.4 s, and a reader worked out the worst case. A save looked for the head for 13 s, though the mesh had failed meanwhile | The search for the disks ends when the mesh fails | `test_ray.py` |
| A crash went **unreported for 123 s** while the driver waited for a hung file | By hand, after the last mend had proved too narrow. In campaigns, kills took up to 16 s beside a silent disk | Every wait of a save or a load ends when the mesh fails, until the commit begins; see below | `test_found_by_chaos.py` |
| Ctrl-C was **ignored** | A test failed once on two crowded cores, and then 13 times in 1,092. Python drops an exception that is raised in a finaliser | The finalisers of values and views run no Python. Those of the standard library's weak dictionaries still do, but seldom run | `test_ctrl_c.py` |
| `skerry store verify` called an array **LOST** that was being saved over | In most lanes | It looks again if the version has changed | `test_found_by_chaos.py` |
| `tensordot` down to no dimensions gave a scalar, so `+=` changed its **dtype** | One random program in 3,000 | It is an array, as in NumPy | `test_views.py` |
| A write to a reshaped broadcast of transposed data was refused for the wrong reason | One random program in 5,000 | The right message | `test_views.py` |

**Misplaced chunks.** Mixing the chunk's name into its CRC costs nothing, but the file is then no
longer Zarr. A file of checksums beside the chunks would have to be repaired too. The record is
already replicated, so the marks go there: all 32 bits up to 65,536 chunks, and fewer beyond, down to
8. At 3 TB that is about 1.5 MB of record, and misses one misplaced chunk in 256.

**Stuck or slow?** A time limit on each chunk would fail a sound disk that 64 writers share. So a
disk is stuck only if nothing at all is written for 15 s, by the kernel's count. Its server then
refuses everything, so that it counts as absent and the save's second attempt does without it.
The first version watched only a worker's own disk; watching every direct call was shorter, and
covers a shared folder. There the evidence is a write of an empty file.

**Waits that add up.** The driver could check each array before it asks for the next, but that ends only a load that
fails. With a second copy to fall back on, the waits would still add up, one for each array. So the workers OR a flag
for each disk up the tree. They do not simply believe one another: across a cut between two machines each would
condemn the other's disk, and a chunk on just those two would be refused. Such a disk is asked last, and
given up only if some worker's read has failed anyway.

**A commit is seen through.** The first version ended every wait, the commit's too, which the protocol allows. But
`save(load("x") + 1, "x")` removes what its array came from. If it raises after that, the recovery has never heard of the
new version, and refuses. So a crash during a commit on a stuck store is still reported late.

**Not mended.** A review found these after the last campaigns had begun. None gives a wrong value or loses a save.

- `discard` in `shelve` opens its catalog with no check, so beside a hung record a crash was reported after 121 s. It must ask
  the mesh's present session: the checkpoint's own program keeps the one that it was made with.
- The `MeshError` from `_catalog` lacks the user's line: 9 of 767 did. `Session.check` would add it.
- Since that check, a slow `drop` in `Catalog.saving` can raise `MeshError` in place of Ctrl-C, and `"recover"` then starts the
  save again. Suppressing it around both calls of `drop` cured the one script that showed it.

The last two have since been fixed in just those ways, each with a test in `test_found_by_chaos.py`.

## Found in the tests

- The generator of random programs could loop for ever, when none of its few entries fitted. It
  stopped four of the first twelve lanes, and looked like a hang in the library.
- It held `(a + b - a) * c` to a few eps when `a` and `b` were partials. Those may be added before
  they are reduced (docs/accuracy.md), and the product magnifies that. At first, formulas were forbidden to
  begin with `+`. A second reader found that weaker: no formula then added a partial to anything before
  going on. Now they may again, and such a sum is checked on its own, with the tolerance of any other.
- The harness read memory as the result of a `local_map`, which differs when replayed, and the checker
  excused that refusal. That would also have excused a long-lived array that replayed wrongly during that
  job. The figures now come by datagram, and the excuse is gone.
- One program's "wrong value" was NumPy's: its `intersect1d` of `int64` and `uint64` gave a number that
  was in only one of them. At first such a line was not drawn. But that guard compared as floats
  too: of 400 awkward pairs NumPy got 236 wrong, and it caught 50. The reference is now the exact answer.
- A second blow that killed a starting host was not written down if the first had missed, so its error
  passed for a false alarm.
- A worker "outlived its mesh" by 4 s, of the 30 allowed. The lane had seen all of them end, and then looked
  again to write down who was left. A zombie shows as "dead" while it is reaped, and that counted as
  alive: 729 of 20,000 bare processes came back to life so. The record has no states, so for that worker
  the cause is inferred; but nothing else can follow a zombie.
- Only meshes with a worker on the struck machine were timed, though all fail with the head. The
  16-machine figures before seed 485799 may therefore be too low.
- The fault tests that were changed late were checked by planting faults. The count of wakings, the narrower
  cut of MPI's links and the test that replaced a mock each caught theirs, and the checker still times all that it did.
  One test had grown weaker, as the echoes' message also matched what it expected of a knot; it now asks for the knot's.
- On 16 machines, four kills were heard of 3 to 29 ms before they happened, by two machines' clocks. They passed
  for misses, and two of them for four false alarms. A fault is now taken to begin 0.1 s early. A second reader found
  that this excuses a false alarm only in the 0.1 s before a fault that would have excused it anyway.
- Of 200,000 more random programs, three failed, through the harness. One ran it out of memory. In two, a square
  product was 36 and 82 eps from NumPy's, with 301 and 345 terms. That is within the documented bound, but `_count` takes
  such a product to have one term. It is left so, as it errs on the strict side (seeds 6170500 and 6156625).
- Any fault excused any driver's failure, and a fault that hit nothing was counted.
- On 16 machines the saves were too small to spread: five disks held no chunk at all.
- Stand-in machines are cut by port, and MPI's next mesh took the same ports. It now takes any.
- Four alarms were raised on documented behaviour. No rule was changed for them:
  - A name that lost files with two disks keeps its old versions. A lane now removes the `LOST` names, though no checkpoint, before it demands that nothing be left.
  - A signal's handler keeps a named job's checkpoint. The driver now ends with a run that has no signal, which must remove it.
  - The history changed a server's mount without `mkdir -p FOLDER/versions`.
  - On one computer, the driver kills a stopped worker as it replaces it. So "woke beside its successor" is now demanded of `heads`, and not of `models`.

## The campaigns

Five of full size came before the last, with 369, 511, 517, 513 and 507 faults. Only the third was
clean, and the fourth found the hung read, so one clean campaign proves little. In the fifth, one
driver was ended by SIGHUP while the harness had it stopped, in the second in which the shell that had
started the campaign exited. That campaign was run again in a session of its own, on the same commit.

The cause has since been proved. A shell that exits orphans its job's process group, and the kernel
hangs up on a stopped member. Exiting during a `pause_driver` killed that driver alone, as before, and
with `nohup` did not; three processes with no Skerry in them showed the same, with the kernel as the
sender. Each lane now has its own session, and came through the same trial.

With MPI, S3 and overlapping faults, four campaigns of 579 faults in all found the Ctrl-C,
S3 and MPI troubles. Four more after the mends, of 787, found only NumPy's `intersect1d`. One of those
was nothing but silent buckets, and one mostly Ctrl-C, with 1,399 interrupted calls.

An earlier run on 16 machines, at `78c750f`, had 54 faults and no violation, but could not tell a false
alarm from a late effect. The final check, by further readers, took these runs. The computer was
overloaded by other work throughout, with 50 to 90 processes waiting for 32 cores.

| Where | Commit | Seed | Faults | Found | Driver told within |
|---|---|---|---|---|---|
| 16 machines | `423c289` | 738201 | 60 | Nothing | 17.7 s |
| 16 machines | `1f0f96f` | 419577 | 60 | Nothing | 17.0 s |
| 16 machines, cut short for the next mend | `8a106fd` | 862943 | 39 | Nothing | 23.1 s |
| 16 machines | `c475778` | 205816 | 60 | Nothing | 23.5 s |
| 16 machines | `d551d98` | 771100 | 60 | Nothing | 17.0 s |
| One computer | `8a106fd` | 472318 | 516 | The hung `close()`, and the unwritten blow | 22.5 s |
| One computer | `c475778` | 346721 | 519 | Ctrl-C | 27.1 s |
| One computer | `1ff77e2` | 40660 | 515 | `isin` | 20.9 s |
| One computer | `d551d98` | 750122 | 515 | Two long waits | 17.3 s |
| One computer | `7c17312` | 402669 | 516 | Nothing | 27.2 s |
| One computer | `3b4701f`, the same library | 448200 | 517 | Nothing | 22.0 s |
| One computer | `3b4701f` | 622945 | 520 | The harness's "dead" worker | 21.4 s |
| One computer | `3b4701f` | 20012 | 512 | The bucket's 36 s | 17.9 s |
| 16 machines, with cuts of 48 s from here on | `3b4701f` | 485799 | 64 | The untimed meshes | 27.4 s |
| One computer, silent buckets alone | After that mend | 497765 | 193 | Nothing | 22.9 s |
| One computer, twice | `5ad555d` | 530415, 201558 | 518, 514 | Nothing | 22.6 s |
| One computer, twice | `e78e33c` | 13705, 565583 | 519, 515 | Nothing | 23.5 s |
| 16 machines | `e78e33c` | 115373 | 58, or 62 allowing for skew | **Four violations**, from the clocks' skew | 19.6 s |
| One computer, twice | `5673788` | 588259, 784988 | 518, 516 | Nothing | 22.7 s |
| 16 machines | `5673788` | 492458 | 63 | Nothing | 20.5 s |
| One computer, twice | `0daff30` | 637117, 715002 | 518, 517 | Nothing | 22.4 s |
| 16 machines | `0daff30` | 227162 | 63 | Nothing | 19.2 s |

The 23.1 s was a save that had failed after the deadline, and then waited for the paused machine's
disk to clear up; that may take 8 s more. In the 27.1 s the head was cut off, and two saves were refused after
13 s each before the driver heard of its mesh.

## Wrong guesses

We took the clean campaign at `7c17312` to mean that only the real machines were left to do. The third campaign after it, on the same
library, broke the 30 s. And close reading then found some fifty faults, mostly silent wrong answers, that
random programs had not. Nearly all were in options, dtypes and files that those never draw.

Ctrl-C in the middle of the driver's bookkeeping, replay of formulas and opened files, and work after
a refusal all looked fragile. None gave a wrong value. Nor did the commit protocol lose a save.
