# A new driver carries on from the last one's checkpoint

**Problem.** The lineage dies with the driver, and its checkpoints were then removed. Killed at 90%, the main job's second run took 1.06 times the job. The aim is 0.5, and never a wrong reuse.
[The plan](three-kinds-of-recovery.md) was to run the script again, and to know values by keys.

## Keys

A key is a digest of the step's whole pickle, its arguments and its operands' keys, under a root that has the mesh and the software. No step lists its ingredients, so none can be forgotten.
There are five exceptions, in `keys.py`. A value with no dependable identity gets no key, rather than a random one, so it is not written for nothing.

| Met on the way | Decided |
|---|---|
| A pickle's memo tells equal objects from identical ones, and cached properties come and go | No memo, and those properties are left out. 46 operations of NumPy, xarray and SciPy then had the same keys in two processes |
| A load's step has a nonce, and the disks' addresses | It is known by its version's folder |
| An upload fills a value after its step has been sent | Any payload erases the key. `asarray` then sets one from the data |
| A function's snapshot lists the imported packages and their options. A run with less to do imports less: the first had `numpy.ma`, and the second did not. Only a test with two processes showed it | The list and unchanged options are left out, and NumPy's lazy modules are imported first |
| A function's files are known only after it has run | One random salt for the job stands for them, and is passed on while they are unchanged. One for each function would miss what a package has cached on a worker |
| Nothing sees what `setup=` or an import reads | No function has a key on such a mesh |

## The second run must not start work

The driver sends work unasked, and cannot know that a checkpoint lies ahead. So the record has eight bytes of every key, and a call that is among them waits until it is needed.
A count of calls would be smaller, but an edited script would then wait in vain. What is needed after all goes in batches of the usual length.

## One name, one save

The values and the record are one save. So a checkpoint is atomic, replaces the last, and is listed and removed by the commands that there are. The price is that a large constant is written again each time.
A name for each value would avoid that, but needs its own collector, and the store keeps a record of every name for ever.

The name needed nothing new of the store. A pin shows that its holder lives, and the stamps that keep a retried save in its place keep an earlier driver's checkpoints below a later one's.
A removal is only checked beforehand: a driver that is paused between the check and the removal can take the name from its heir's checkpoint, which the heir has pinned and writes again.

## When to checkpoint

Young's interval assumes an hour between faults, but a script also dies of its own bugs, at any age. So a named job risks at most a third of its work so far, once a checkpoint spares four times its cost.

## Skipping a save

A save is skipped if the last run's version is still current and whole. A reading found that too little: a later save of that name, cut off in its commit, can lie on a voter that is away, and only a new stamp outranks it.
So it is done again if a voter does not answer, or has any trace of a later version.

## Figures

The main job ends at 90%, and is run again. Each is one run, on three cores of a busy machine. The aim is 0.5.

| Job | The second run | Why |
|---|---|---|
| `driver_killed`: 531 MB, 20 cycles | **0.92 and 1.18**, with the same bits | The job is about as long as the least interval. The run that was logged had made no checkpoint |
| 265 MB, 60 cycles, ended by `sys.exit`, and run again in a new process | 5.3 s with its save, where the first had taken 12.5 s to reach 90% | It passed 48 cycles in 0.5 s. Its bits were not compared |
| 531 MB, 120 cycles, killed, and run again in a process that had had other meshes and faults | **1.19**, with the same bits | See below. It read a checkpoint after 20,007 of some 23,600 calls, and gained nothing. One checkpoint of its own took 9.6 s of the 56 |

### A handler is a read

`hard_faults.py` runs each scenario within `except Exception`, but not its doomed driver. Under such a handler, `eigh` waits to see whether it fails.
So the second run asked a question in every cycle that the first had not, and computed them all to answer it. Any new read does the same.

| 120 cycles, one run each on four busy cores | The second run |
|---|---|
| 133 MB, as the benchmark has it | 1.00, and 1.54 after other scenarios |
| 133 MB, with that handler around the doomed driver too | 0.57, with the same bits |
| 531 MB, one script run twice, with a checkpoint forced at cycle 102 | 15 s with its save, where the first took 38 s to reach cycle 104 |

About 3 s of each rerun goes to fetching some 700 small diagnostics, each in a batch of its own.
