# A store that was unmounted was taken for a new one

Kind: lost. State: fixed.

Found by a tester of the operator's tools.

## How it showed

A mesh saved in a folder, whose file system was then unmounted for a moment. `load` said that nothing was saved. The next `save` began a new store
under the mount point, and returned. Once the mount was back, the same mesh loaded the older version. A loaded array that was read in that moment failed for good.

## Cause

A missing folder reads as a blank disk, and a store whose disks are all blank is new. Nothing remembered that a roster had been seen there.

## Fix

A `Store` remembers which store it has seen (`recognise`). If it then finds blank disks, or another store, it waits until the mesh's deadline, and then refuses.
That holds for folders of both kinds, and for `disks://`. A read that finds every disk blank raises `DiskAwayError`, so the array is tried anew.

A save that began just before the unmounting may write its chunks under the mount point. So it reads its record, which waits for the mount, before it counts
them (`await_mount`), and starts again if they are not there.

People also delete a store under an open mesh, and go on saving. So a folder may be begun again if its path still leads to the same place on the same mount, and the missing
folder has not just been renamed (`sites.py`). A bucket may be, if it can be listed. Holding the folder open would tell more, but would stop the operator from unmounting it.

## What is left

A process that first opens the store while it is unmounted still takes it for new. It sees just what the first job in a really new folder sees, so no fix is
possible while a first save makes its own store. Its saves stay under the mount point, and it is refused once the mount is back. The same goes for a store that is moved to another folder altogether, which
cannot be told from one that was deleted.

A note of the store in the home folder would not close this. A colleague's first job would have no note. And one who has a note sees the same if the file system is gone for good,
or is mounted only in a container or on another machine with that home folder, where a new store is right and is made today.

## Cost

After a store has been renamed on purpose, or every disk of a `disks://` store has been emptied, a mesh that had used it must be opened again. A save to a folder reads its record once more.

## Tests

`tests/io/store/cases_store.py`: `unmounted_store_is_not_taken_for_a_new_one`, and `store_that_is_opened_while_unmounted_is_not_called_empty`, which is expected to fail.
`tests/io/store/test_surroundings.py`: the tests of a store that is moved aside or deleted, of chunks under the mount point, and of servers that restart without their drives.

## How it was closed

A load where there is no store raises, and a save begins one only if the parent folder exists. `sites.py` has gone. See [store-identity.md](../store-identity.md). The cases above are no longer expected to fail.
[A first save directly under the mount point](first-save-under-a-mount-point.md) is what remains.
