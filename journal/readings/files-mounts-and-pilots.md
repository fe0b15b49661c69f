# Opened files, mounts, pilots, and the tests that changed with them

A model that wrote none of these read and tried them, on two cores.

## A function's files

Nineteen ways to read a file, which was changed between reads of two rows. [Eight wrong answers were fixed](../bugs/files-that-were-not-watched.md), and [two kinds remain](../bugs/files-out-of-sight.md).
h5py, Parquet, Zarr, a read-only map and a link that was pointed elsewhere were already noticed. A `chdir` in the script did not change which file was read. Nothing hung, and no process was left.

## Mounts

Sixteen steps in a private mount namespace. [One kind of wrong answer was fixed](../bugs/missing-mount-under-another-name.md).
None of these was refused: the same store on a new device, a wiped tmpfs, a deleted store, one moved behind a link, a read-only home, and three jobs at once.

From the code, and not run: the note compares only the mount's place. So it misses a container that binds an empty mount point where the full one was.
And two machines that share a home, with a store each at one path but on mounts in other places, refuse each other's until `skerry store init`.

## Pilots

Two nodes, with a second mesh holding an array throughout. During a start we killed the driver, killed a pilot, paused a node, and killed a node and rejoined it. During a release we paused a pilot, and a node.
No pilot or worker was left. The second mesh kept its array with no recovery until its own node was killed. A start that lost its pilot or node raised, and named the machine.

With a real node of 1df7273 as the head, a new script was told to fetch Ray's token: the links' protocol has changed, so the node was taken for a plain Ray cluster.
It is now told to upgrade, and a new node says so as it waits. An old script at a new head still gets Ray's message.

## Changed tests

| Test | Verdict |
|---|---|
| `unmounted_store_is_not_taken_for_a_new_one` | As strict. The other job now has another home |
| The lab's slow start | As strict: the same times, and it still checks that the start was held |
| The fuzzer's peers | As strict. Its pilot speaks as real ones now do |
| The half-upgraded cluster | Weaker, as both sides now speak one protocol, which hid the message above. A test of that was added |
| Seating | It would have passed with no move. It now checks that the ranks begin away from their chunks |
| The smallest all-to-all | That size is now forwarded, and moves 1.9 times its bytes. It has its own test again |
| The neighbours' exemption | It let any class of two packages be patched. It now names nine. `MOST_PATCHES` rose by one for a feature, though its comment allows that only for a bug |
| The store's and the calls' others | They follow the new format. A file without inner chunks may now be 8 MiB, where it was 4 |
