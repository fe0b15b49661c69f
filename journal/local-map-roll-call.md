# Checking the user's collectives

**The problem.** The library's own collectives cannot be misordered, since every rank runs one
stream. In `local_map` each rank runs the user's code, and a mismatch must fail every rank at once,
say who called what, and never be taken as data.

**Options.** These were weighed on paper, and only the last was built.

1. *Put a hash of the call in each message's tag.* It costs nothing, but it only fires when two ranks
   that disagree exchange a message. If one picks axis 1 and the rest axis 0, they wait on different
   links and nobody compares anything until the timeout. A hash also cannot say what was called.
2. *Compare calls within the collective's group.* The same hole: the odd rank is in another group.
3. *Compare through the driver.* That is one round trip of the control tree for each collective, and
   the tree carries only whole batches.
4. *A roll call of the whole mesh before each collective,* up and down a tree of fan-in 32. Returning
   from the function is a call like any other, so a skipped collective is an ordinary mismatch.

The price of 4 is a barrier for each collective, and that a whole row may not skip a collective on its
own axis, which MPI would allow. In return it also delivers every member's shape, which is what lets
`all_gather` and `all_to_all` take uneven shards.

**Naming the late rank.** In a plain gather, a rank that waits cannot tell an absent peer from one that
is itself waiting. So neighbours in the tree greet each other first: a timeout during the greeting
names the absent rank, and all later waits allow 1.5 s more, so that this report arrives first. The
function starts after a barrier with no timeout, or a rank that was behind on the library's own work
would be blamed.

**Read-only shards, not copies.** Copies would let `shard += 1` work, but cost a shard for each operand,
which breaks promise 5. A plain read-only view can be made writable again with `setflags`; one made by
`as_strided` cannot. A result is copied unless nothing else refers to it, since a function can keep it
in a global and change it in a later call.

**Every result is hashed,** not only replicated ones. Recovery may run the function again, and the
hashes from the first run are what lets it refuse a function that is not deterministic.
