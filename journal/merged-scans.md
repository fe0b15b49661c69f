# Scans and sorts of a merged dimension

**Problem.** `cumsum(x)` with no axis flattens blocks into a dimension with factors, and then made that plain. For 0.8 TB
on 16x32, each link carried 1.44 GiB.

**A scan** needs only the total of each *run*, such as one row of a block. Those totals are themselves a merged dimension,
thin enough to be made plain and scanned in the old way. Shifted by one, with the identity in front, they are each run's carry.
The busiest link now carries 303 KiB, and the result keeps its factors. The order of adding is new, so the last bits are too.

- Runs of under eight elements would make the totals nearly as large as the array, so they go the old way.
- So do products of floats. A run's own product may overflow where the running one does not, and `1 * (inf + 1j)` has a NaN.

**A sort** by buckets does not care where its elements come from, unless equal ones can be told apart. So integers and booleans are
now sorted from where they lie, in half the bytes. We expected the same for floats, but sorts are promised to be stable, and `0.0` and `-0.0`
are equal. Their order could be restored by a scan of each run's count of zeros and a second exchange of signs, at an eighth more bytes.
That was not built, so floats and `argsort` still move twice.
