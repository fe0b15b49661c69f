# Moving an array, and not its repeats

**Problem.** A rule sees one operation. A heatwave's threshold takes sliding windows along time, which moves only halos, and then a
percentile that needs time whole. So the windows moved, at eleven times the record's size. Likewise, taking each triangle's three
nodes asked their owners for six times the field, by a task whose result had to be stored.

**Options for windows.**

- Always make a window's axis whole. A weighted rolling mean would then pay an all-to-all in place of halos. Not built.
- Lower the share of halos at which windows move. This job was just under it, but a window of five days would not be. Not built.
- Count what has moved for a view, and switch once that passes its source's size. That would also serve xarray without flox,
  which takes one group at a time. But the same call would lie differently the second time. Not built.
- **Chosen:** large windows remember one other way to be made, from a source whose windowed axes are whole. The operation that uses
  them is planned both ways, and takes the one that moves less in all. Only rules whose parameters say nothing of layouts may do
  so. Windows that are merely alive no longer have their halos fetched unasked.

For an index, `gather` has one more candidate: make the indexed dimensions whole, and take rows locally, in a stage. It is offered
when the result is at least twice the source. It is priced against the most that asking could move, so for an index that is
nearly local it may move more than asking would have.

| Dry runs on 16x32, in GiB | Data | Moved before | Now | Spilled before | Now |
|---|---|---|---|---|---|
| Daily percentiles over 11 days | 2,115 | 24,522 | 2,431 | about 3,600 | 0 |
| xclim's `percentile_doy` | 85 | refused | 105 | | 0 |
| Nodes to triangles | 1,409 | up to 8,848 | 1,765 | 8,452 | 0 |

Leaving unused halos, by itself, took a record in memory from 1.58 times its size to under 1.3. An upload of the groups' labels had
started a batch while the first windows were still alive.

xclim needed two more changes. Its percentile inherited whole maps as chunks, and so was one block of 931 GiB. That function treats
each line alone, so it now ignores chunks, as interpolation does. Its result was then one chunk of 2.8 GiB, so `to_zarr` now chooses
its own chunks in place of inherited ones of 2 GiB or more.

## Not done

Arithmetic on windows gives a value with no other way, and so do the groups that xarray takes without flox. Those still move whole.
