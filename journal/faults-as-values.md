# An error in the data is a value

**Problem.** Workers run behind the driver. When one finds a singular matrix, the analyst's line has long
returned, and the other ranks may be waiting for it in the next collective.

**Options**, weighed and not built, but for the last:

- Raise on that rank. This is how DTensor's `max` on an empty shard blocks all the others.
- Fail the mesh. Safe, but a notebook loses all its arrays to one bad matrix.
- Wait for every operation that might fail. A round trip to 256 workers took 4.2 ms
  ([earlier measurements](earlier-measurements.md)), and even an integer `**` might fail.
- Carry on with zeros, and mark the result.

**Choice.** The rank keeps its place in every collective, and notes a fault against the value. All that is
computed from it on that rank inherits the fault. No message carries it: every rank runs every instruction,
and a read asks every rank, so the one that knows is always asked. The earliest fault wins, then the lowest rank, so the
error is repeatable. It is raised as NumPy's own type, naming the line that caused it.

**The price.** A fault belongs to a whole array, so the good inverses of a batch cannot be read either, as in
NumPy. A result that is never read never raises. Only local steps can fault; an error while transferring
fails the mesh, since peers would be left waiting.

**Checked by** `tests/api/test_errors.py`, through slices, products, writes and redistributions, and for an
array large enough to be worked out lazily, where the error arises later than its own instruction.
