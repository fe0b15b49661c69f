# The suspects and loosened promises about writing

| What | Verdict |
|---|---|
| A planted group and a link put a private store's attributes into consolidated metadata | Real, and [fixed](bugs/planted-group-reads-private-attributes.md) |
| Copying an S3 object of over 5 GB fails | Real, and fixed: it is sent again in parts. Each part is now read by a request of its own, and there are at most 9,000. `test_an_object_too_large_to_copy_is_sent_again` lowers the threshold; no object of that size was tried |
| A write that is cut before consolidating leaves stale metadata | Not harmful now. The list is written last, and until then shows the old store, or leaves out a member that is being replaced. The sweep reads both ways at each step, and again after the write is run again |
| Two writers of one Zarr array | Fixed by drafts and claims. The sweep pauses one at each step while another writes. Three siblings were real, and are fixed: [two versions](bugs/one-store-in-two-versions.md), [other packing](bugs/write-packed-for-another-store.md), and [a claim that was taken over](bugs/claims-let-two-in-or-none.md) |
| A template with `mode="w"` deletes the old store at once | It is swapped in as other writes are, which the sweep checks. It does take the old store's place before it is filled, since other jobs must be able to open it |
| A hung disk can hold up Ctrl-C in `to_netcdf` | Real, and [fixed](bugs/write-to-a-silent-store.md) |
| The campaign lets a late chunk land | Not real now: it lands in a draft that nobody publishes. `test_a_worker_that_wakes_after_its_write_was_given_up_spoils_nothing` writes again and then wakes it |
| A write that is cut short may leave no target | Ctrl-C waits for the swap. [After a kill](bugs/cut-off-swap-leaves-a-draft-that-reads-as-blanks.md), the target always opens where folders can be exchanged, though a list above it may leave it out until the next write. On NFS, Lustre and object stores no swap can be one step, so a whole copy lies within it |

## The sweep

`tests/io/formats/test_sweep.py` stops a real script at each step of 18 kinds of write, on a folder, one that cannot be
exchanged, fsspec and S3. It reads the store as it stands. Then it kills the script, interrupts it, kills a worker, or lets a
second job write first. What is right comes from xarray's own writes of NumPy's arrays. A worker that is killed or paused in the
middle of its chunks is left to `test_harm_at_any_moment_of_a_write` and the cases on machines that wake.

It found that a write to a group which was being exchanged raised `KeyError`, and did not wait for the claim. In an object store
it still does for that moment, having changed nothing.
