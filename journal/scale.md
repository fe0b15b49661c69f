# What broke with size

docs/scaling.md has the results and their conditions. This is how we got them, and what was changed.

## Work that grew with the square of the machines

These were found by reading, and changed before the large runs, so there are no figures for the old code.

| What | Now | Not chosen |
|---|---|---|
| Every node's repair thread fetched the list of all machines, five times a second while any was joining | Only the head repairs. Nobody could without a head anyway, as it has the list | A longer pause, which leaves the storm at start-up |
| Every node called the head each second, and the broker every raylet | Both slow down beyond about 200 machines. Meshes have their own deadlines, so errors come no later | A tree of nodes: a second tree to mend |
| Ray sends each machine's changes to every other, one message each | Batched, by two of its settings | |
| A waiting worker went over all its links in Python whenever one was ready | It touches only those that are ready | |
| A small all-gather along one long axis linked every pair of ranks | Beyond 64 ranks it goes by the all-reduce's tree, with bytes ORed, for twice the traffic | Gathering to every 32nd rank first, which leaves those with a link to everyone |

Planning is linear: a dry run of the job at 3 TB took the driver 0.4, 1.3 and 3.7 s of processor time
for 1,000, 4,000 and 16,000 ranks (on a busy computer). Choosing a mesh's machines was not, at 15 ms
for 1,000 and 220 ms for 4,000; it no longer searches until the last one.

Left as they are: each worker gets every endpoint (linear), and a large all-to-all or sort links every
pair of the ranks that it spans, as it must unless data is relayed.

## 256 machines, and not 1,000

256 were clean at the first attempt: all had joined about 12 s after the last node was started, and
Ray's head process then used a tenth of a core. The run on 1,000 did not fit in the time for which we
had the machines, so the slower polling, and Ray's head, are untried at that size. The control tree
has two levels up to 1,056 machines, and the all-reduce gains a fourth at 513. One thing to watch: a
sample of the head just after a save showed one of our own processes, probably the repair's look at
every disk, at 58% of a core.

## The spare machine

The queue listed a recovering mesh's machines by name, so a spare that sorted first moved many
other ranks one machine along, away from their chunks. Three runs gave ratios of 1.81, 1.79 and
1.75. With the spare in the lost machine's place, two gave 1.72 and 1.57. But the undisturbed time
itself ranged from 27.6 to 34.4 s, so five runs show little.

## Wrong guesses

- **That the transposition's messages were too small.** With 512 workers and 32 rounds, each is 16 KiB.
  With 8 rounds it took 17.8, 15.3 and 12.9 s, against 15.6 and 14.7 s, and up to 1.31 shards. No
  gain, so it was not kept. Bare TCP took 7.9 to 18.8 s. It reuses one buffer where we pack and
  unpack, and has an eighth of the connections. We have not profiled either there.
- **That placing ranks in tiles would mend weak scaling.** A machine with 2x4 ranks rather than 1x8 sends
  12 MB a step rather than 18, which the model puts at 1.7 s of 44. The 4-machine base would gain more.
  It was not built. What costs most is that a mesh keeps step with its slowest machine.
  The model leaves 7 s of the 44 unexplained; which machine is slowest probably changes from step to step.
- **That more chunks would suit Dask on 64 cores.** Tuned, it took 60.6, 34.1, 30.3 and 33.6 s with 8, 16,
  32 and 64 chunks. With the stencil by hand, 32.2, 24.3 and 28.1 s with 16, 32 and 64.
