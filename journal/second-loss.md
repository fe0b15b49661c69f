# A second loss after a full recovery

## The problem

One machine of six was lost, the mesh recovered, and 15 s later another was lost. The job raised, since both copies of some input chunks had gone. A cluster's repair waits 60 s, in case a machine is only restarting.
With two machines of five gone, the store had no quorum. The replay then tried one checkpoint after another, waited a `deadline` for each array, and said nothing for 85 s.

## The options

The job had 265 MB of state and as much input, on five or six `skerry node` processes that shared three cores of a busy computer. A cycle took 0.065 s.

| Option | It takes | The job waits | Why it was or was not chosen |
|---|---|---|---|
| Checkpoint at once | 0.68, 0.79 and 0.77 s | All of that | It writes two copies of all the state, needs a quorum and room, and leaves a live loaded array with its one copy |
| Repair the pinned versions at once | 0.5 to 0.9 s, in seven runs | About 0.2 s, which is what the next three cycles took beyond their usual time | Chosen. It copies only the lost disk's share, from disk to disk, and needs no quorum |
| Shorten the cluster's 60 s | | | Every restart of a machine would copy everybody's saves. Not tried |

The first loss itself cost about 4 s, so the repair adds a twentieth to that, and the checkpoint a fifth. A checkpoint would also shorten a second replay, but the usual ones adapt from the second fault on.
Neither was timed on real machines, where the repair shares the disks and links with the job.

The repair begins when the recovery has ended, so that it does not slow the replacement's reading. It uses the store's own code, with the user's rights. A store that each mesh repairs already has no wait.

## With no quorum

One refusal now stands for all the arrays of a checkpoint, and is logged. No other is due for ten times as long as that one took. With two machines of five lost, the warning came 20 s after the loss, and the job ended rightly.

## What is left

- Two machines that go before the repair has ended can still take both copies.
- The loss of a disk whose machine has none of the mesh's workers causes no recovery, so it waits for the cluster's repair.
- A lost voter keeps its vote for those 60 s, so a save in that time is refused after a second loss.

## Tests

`tests/driver/recovery/cases_second_losses.py`, and the one of no quorum in `test_shelf.py`.
