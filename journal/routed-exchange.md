# One routed exchange for all indexing

**Problem.** An `Exchange` needs no negotiation, as both ends derive their pieces from the layouts. With
`x[index]` or `x[mask]`, only the worker that holds the index knows who must send what. Indices are often
skewed: 512 workers may all want rows of one. That must not break the memory bound or change a bit.

**Options**, weighed and not built, but for the last:

- An index map with a segment for each run of a NumPy index. It reuses `Exchange`, but the driver's work grows
  with the index, each new index is a new plan, and it does nothing for an index on the mesh.
- Copy the index to all; each worker gives what it has and zeros elsewhere, and the partial is summed. It is
  simple, but moves the whole result once for each worker, and a sum loses the sign of zero.
- Pass the source round a ring. Memory is bounded whatever the skew, but the whole array visits every worker.
- Send each item to its owner, a batch at a time (`algorithms/routing.py`).

**Choice.** A *pairing* lists which rows here go with which rows there: by index arrays, or by counts, of which a
mask is the case of 0 or 1. `Pull` and `Push` move the rows. Those four pieces give integer indexing, masks,
both kinds of assignment, `nonzero`, `repeat`, `ufunc.at` and `bincount`. Look-ups in split tables use the same rounds.

- **Counts first.** They hop by digits of their distance, so at 1,000 workers each sends 22 small messages in
  place of 999. Data then goes only between pairs that have some.
- **Skew.** If anyone would get over two batches' worth, the round is cut into waves that all agree on. Letting
  each receiver set its own pace looked simpler, but deadlocks when there are replies: one worker waits for a
  request that another sends only after a reply. Once a worker is swamped, repeated requests are merged.
- **Last write wins.** Remembering each element's latest writer by its position would take 8 bytes an element.
  The writes are split on one dimension instead, so each worker's are in order, and a byte or two names the turn.
- **Masks stay where they are.** Flattening to whole rows first would copy and move the array. A scan of each
  unbroken stretch's count gives every selected element its place.
- **A bad index** is found by a local step before the task, whose stand-in zeros are valid. So it is
  [a fault](faults-as-values.md), and no task that transfers has to raise.
- **An ascending NumPy index** only recomputes the cuts, like a slice. That is xarray's group-by.

**What went wrong.**

- `bincount` was several times slower than NumPy. `ufunc.at` leaves its quick loop unless the dtype is NumPy's own
  *object*, and a worker's dtypes are unpickled copies: about 60 ns an element against 2. `combine_at` takes a view.
- Batches began at a sixteenth of a shard, with room kept for four. Real memory showed 0.03 shards in use, so
  they are now about five times as large.
- A scalar on the mesh was first taken as an index array, to save a wait. Random programs showed that
  `x[x.argmax()]` is a view in NumPy and had become a copy. They also found that an empty mask with split
  dimensions divided by zero.

## Wide rows go by a plain exchange

A bootstrap draws a hundred maps at a time by an index that the driver can see. Routing packs, receives and unpacks each, and took ten times NumPy's
processor time. With rows of over 512 KiB on a worker, such an index is now an exchange with one segment for each row. On four workers of a busy machine, 15 draws of
100 maps of 675 KiB went from 1.8 and 2.2 s of processor time to 0.8 and 1.0. We first drew the line at 128 KiB. There, planning 900 segments cost more than it saved (0.50 s
against 0.38), and an index of one row repeated was five times slower, as routing sends a repeat only once. Both keep the old way.
