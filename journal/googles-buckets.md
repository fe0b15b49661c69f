# Saves in Google's buckets

## The problem

CMIP6 and ERA5 lie in Google's buckets, and so do the machines of those who use them. A store could be only in S3.

## What differs from S3

| Google's way | What the store does |
|---|---|
| A conditional write names a generation, where S3's names an ETag | A read notes both |
| Reads and listings are strongly consistent, but a public object may come from a cache | Every object is written with `Cache-Control: no-store` |
| A name takes one write a second, and a quicker one may get 429 | obstore retries that for 15 s, as it does S3's "Slow Down" |
| Deleting what is absent is an error, and ends obstore's deletion of a list | It is ignored, and that list is deleted one by one |

The first two are from Google's pages on preconditions and consistency. The third is from its limits, as a thread of delta-rs reports them, and the last is from memory of the interface.

A lease is rewritten a second after its last write has ended, and a pin every 20 s, so both are within the limit. A record is written several times in each save, and is not.
Pacing those writes in the client was considered. It would need a table of names, and could not see other scripts' writes, so the retries would be needed anyway.

All scripts share the one file by which the bucket's clock is read. It is written only when a lease or a pin has an unusual age. Many scripts that do so at once were not tried.

## The emulator

obstore uses Google's XML interface, and no emulator of Google's that could be installed serves enough of it.

| Emulator | What was found |
|---|---|
| `gcp-storage-emulator` | Its source has no XML listing or deletion, and no preconditions |
| `fake-gcs-server` | It is in neither conda-forge nor Debian. The makers of obstore say that it takes a fork to serve that interface. It was not run |
| **moto, behind a translator** | That interface is S3's but for the table above, so the tests add those differences to moto, and enforce the limit strictly |

So the tests share this entry's reading of the service. The real one has not been tried.
