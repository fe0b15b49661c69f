# Every operation is a rule

**Problem.** Only labelled operations and index maps went through the engine. Sorts, gathers, scatters,
masks, windows, scans and tall factorisations were laid out by code in the driver, or in `api` itself,
which issued instructions as it went. So they were planned again at every call, the engine could not
bound them, and the checker could not force their alternatives: whether `sort` took whole lines or
buckets depended on which thresholds a test happened to use.

**Options.**

- Stretch labels until they describe everything. Not built. A sort across workers, or a tree of
  triangles, is a schedule and not a pattern of dimensions.
- Let every alternative compete on bytes. Not built. What a gather sends is known only as a bound, so the
  comparison would have been between guesses, and placements and bits would have changed.
- Offers in order of preference. Built. An offer is an `Operation`, which expands into layouts, or plans
  that the rule drafts itself. Cost decides within an offer, and the memory bound between offers. The
  thresholds that were `if` statements in the driver now say whether an offer is made.

**Forcing.** The checker used to patch the engine, and so missed the rules that other rules include. Now
the policy has a field, `forced`, so a forced plan is as pure and as cacheable as any other.

**Indices from NumPy.** A gather decides where its indices should lie, so uploading them first would move
them twice. A rule may be given only the shape and dtype of such an operand, and its plan says where to
upload it.

**Large, beside what?** No array over 64 MiB could be put whole on a worker. For the mean over time of
7300x3600x7200 float32, split along time on 16x32, that ruled out a partial of 99 MiB, and a dry run moved
684 GiB in its place. The limit is now 64 MiB or a quarter of the operands' largest shard, and it moves 49 GiB.

**Windows.** They remembered their source in a table keyed by value, which a slice lost. Now the array's
chain of views knows, and folds slices and transposes into the windows. For 31 days of 3650x100x100 float32 on 2x2,
best of three on a busy machine:

| Seconds | Before | After |
|---|---|---|
| `w.mean(-1)` | 0.09 | 0.09 |
| `w[:, 1:].mean(-1)` | 0.64 | 0.14 |
| `w.T.mean(0)` | 1.07 | 0.12 |

The view itself is now made only when something else needs it. The price is that the source lives as long as
its windows do, and that each reduction exchanges its halos again. A slice that skips elements within each
window still goes the slow way.

**Memory order.** A flag on each value said that NumPy's array might not be in C order. The driver passed it
on, and about twenty files corrected it by hand. As values are shared, a write sometimes had to copy one only to
change its flag. The flag is now the array's. It is worked out once, from the arguments, as a result is
handed to the user, and NumPy's exceptions are one table. Running NumPy's own function on a tiny stand-in
would be exact, but was not built: most functions have arguments that cannot be shrunk with their operand.

**Leaving results where they were computed.** A job that filters along time, then along space, then sorts along
time moved 10.7 times its input, in a dry run of 1000x720x1440 on 4x4. In `x - smoothed(x)` the two layouts tied,
the first operand won, and the next median moved the result again. Now a tie between large operands goes to the one
that lies unlike a new array. Preferring the newer value was not tried, since then printing a view could change
placements. An FFT over several axes also makes them all whole by one move. The job now moves 4.3 times its input.
Its three changes of direction need 2.6; the rest moves an array again that an earlier operation moved in panels.

**Still weak.** A few functions choose between compositions of rules in `api`, by a predicate in `ops`:
`take_along_axis`, long FFTs and tall factorisations. The checker reaches both sides of those only by
its low thresholds, and cannot force them.
