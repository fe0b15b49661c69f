# A case with twenty saves gave no sign for a minute in CI

Kind: promise. State: fixed.

Found by CI, on 03a429b9. **The cause is inferred, and not proved.**

## How it showed

`cancel_after_local_map_makes_the_next_save_fail_the_mesh` had "no end in 60 s", and printed nothing. It usually takes under 10 s.

## Cause

Probably a slow disk. The case syncs about 500 times.

- In the same run, five other tests that save took 38 to 58 s longer than on a busy machine here. So did one that saves nothing.
- With its folder on a throttled drive the case fails in the same words, and prints nothing. Given time, it passes there in 74 s.
- A want of processors is not enough: with a load of over 100 on 32 cores, its twenty turns took 14 s at most.
- No hang showed in about 12,000 turns on about 600 meshes, over a third of them with threads switched and garbage collected at random rates.

## Fix

The library is unchanged, and so are the case's limit and work. Its folder is now in memory, as it is about cancellation and not about disks.

A first attempt stopped every case's clock while it waited for a disk. A model that read it showed that this would also excuse a storm of the library's own syncs, so it was undone. Other cases can therefore still run out of time on a slow disk.

A case whose time runs out now shows its threads' stacks, what each of its processes waits for, and how long the machine has stalled. If this was a hang after all, its next showing will say where.

## Cost

None to users.

## Tests

The case itself. The throttled drive was a loop device, held to four writes a second.
