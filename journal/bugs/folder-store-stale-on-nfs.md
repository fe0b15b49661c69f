# A folder store on NFS believed its client's caches

Kind: wrong. State: fixed.

Found by a reading of the store against the caches of Linux's NFS client.

## Cause

- A client remembers for up to a minute that a name is missing. A record that another machine had just made could stay missing, and so could a new version's folder for a worker.
- It also remembers which file a name has, so a record that had been replaced by a rename could be read as it was.
- Leases and pins were aged by `lstat`, whose answer may be a minute old. That is as long as it takes for a save to count as abandoned.
- A writer whose lock had been taken got `ESTALE`, and failed where it should have tried again.

## Fix

Opening a folder makes the client ask the server about it. That is now done before any name is called missing, before anything but a chunk is read, and before the lock's folder is listed.
A file is opened before its age is taken. `ESTALE` within a turn means that the turn was lost.

It relies on close-to-open consistency, so a mount with `nocto` is not supported.

## On the real client

One export was mounted twice, with a cache for each, by `tests/nfs/guest.py`. At 1df7273, a client that had once missed a name said that nothing was saved after the other's save had returned, and a renewed lease kept its old age.
With the fix, six saves in turn were each loaded by the other client, the lease was 0.01 s old, and a mesh of three saved and loaded four times. The second and fourth causes were not seen in that run.
