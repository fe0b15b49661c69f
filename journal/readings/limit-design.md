# A reading of the fixes to the memory limit

Read: stranded arrays and `may_forget`, the giving up of arrays made from files, the workspaces of windows, scattered work on spill, `take_runs`, the ends of groups,
long tapers, joins of files and the driver's room.

## What held

- **A full disk.** About 600 trials of the measured workloads, on a small tmpfs that was shrunk, or with one worker's files capped. Each ended in a read, a slice, a write into
  an existing array, a save or a kill. None gave a wrong bit, changed a source or hung. Nor did 14 writes that moved a file into other chunks, which left the old data whole.
- **Recovery onto a full disk** raises, and succeeds once there is room. Its message may say that a source has gone, and then gives the disk's error.
- **Bits.** Long rolling sums, means, extremes and deviations, and `map_overlap` of long chunked axes, have the bits of 650ea22. A window's blocks depend on its layout and never on the limit.
  900 random calls for the first and last of groups match flox wherever it gives an answer. So do tapers and `geomspace` match NumPy, and 210 selections of joins with unlike chunks, strides and dtypes.
- **An array that was given up**, and whose file is then overwritten, raises. It never changes.
- **Thirteen ordinary analyses** were planned under five limits, here and at 212931b. The only new refusals were `cumsum` by group under 128 MiB, which imports flox, and a halo of 30 by 20 by 20 under 256.

## What broke

- [An imported library made work be refused where it should spill](../bugs/refused-beside-a-library.md), and `.dt` counted none. Fixed.
- [An array from a file was given up for work that was refused anyway](../bugs/stored-array-crowds-out-the-next.md). Fixed, as is one that took an exchange. Seed 57000079 is open.
- [A tall matrix on one worker](../bugs/tall-matrix-on-one-worker.md). Fixed.
- [The disk's room is measured only as workers start](../bugs/spill-room-is-measured-once.md), and [a large chunk under a tiny limit](../bugs/large-chunk-under-a-tiny-limit.md). Open.

## The tests that were changed

| Change | Verdict |
|---|---|
| The random programs' excuse for a whole chunk or line | It was weaker: it trusted the refused step's own figure, so a chunk of our own choosing, such as a join's, passed. A read or write is now excused only if the program's files have such a chunk. For lines it still trusts the step. Seed 57100126 showed that it missed a thin slice of such a chunk, which is the same open bug, and that is now excused |
| No checkpoints beside a dry run | Sound, as they come by the clock. The runs for the same bits still take them. No test now predicts what checkpoints add to spill |
| The wait for a recovery before a file is spoilt | Sound. It touches only programs that spoil a file on purpose |
| The lifted caps, lines with bounded shapes, `VmHWM`, long mesh axes | Stricter. `VmHWM` is taken above what the worker holds at the end, so it is loose |
| `tests/chaos`: checker, jobs and their test | Stricter: one excuse is narrower, and one has gone |
| `tests/support`: stages and verifier | As strict. Each donated input must be written over or released, and not both |
| `test_roots.py` | Stricter: half the bound, and one more case |

## A second reading of the excuse

A model that had not written `unless_indivisible`, or its clause for thin slices, compared it with 650ea22. A read or a write is excused only if a file has chunks of
over 786,000 elements, and the programs then had none of over 300,000. So no read or write that used to be checked is excused. What is excused is an open bug with a case of its own.
