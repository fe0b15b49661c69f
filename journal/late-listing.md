# A large Zarr array is listed where it is read, and not as it is opened

## The problem

Opening noted the version of every chunk of every variable, so that a later read could tell a change. Google's hourly ERA5 has 273 variables of about 750,000 chunks, which
is 200,000 pages of listing: hours, before the first line of an analysis. Each chunk then cost three requests through gcsfs, as we asked for its version after reading it.

What replaces the listing must still raise for a source that changes, must never mix two versions, and must not take a deleted chunk for the fill value.

## What cannot be known

A bucket keeps no trace of a deletion. A chunk that is absent at the first look may have been absent at the opening, as a tile of land is, or may have been deleted since.
Only a listing at the opening tells them apart. So a design must list everything, or refuse every sparse archive, or accept that one history.

## What was chosen

- An array of up to 1,000 chunk files is listed as it is opened, which is one request. Nothing changes for it.
- A larger one notes only the time. The driver lists the chunks of a read just before it first sends that read, and keeps their versions. Workers check them as before.
- A chunk that is dated after the opening is stale, and any read of it raises. On a disk the date is `ctime`, which no program can set. The array's folder must have the same inode, and no folder or link within it may have been moved.
- An absent chunk on a disk is the fill value only if the folder that would hold it has not changed. That is exact.
- An absent chunk in a bucket is the fill value only if the array's metadata is there and is old, and all the chunks that earlier reads had are listed again and are unchanged.
  Everything that was read is then the store as it was at one moment. A lone deletion before the first read gives what a later opening would have given.
- The same second listing is made if a chunk's date is within 15 minutes of the opening. So a clock that is wrong can hide a change, but cannot mix versions.
  On a disk of our own, a change that is dated after the opening casts no doubt on other chunks. At first it did, which refused a loop that rewrote each chunk of a new array after reading it.
- The time of the opening is our own, or the date of the store's metadata if that is later. The opening waits for the store's clock to tick, once for all its variables, or a script could not open what it had just written.
- Rows are covered by the cheapest set of decimal prefixes, which are listed side by side. Once small reads have cost as much as listing everything would, everything is listed.
- Before we write to an array, each opening of it is listed in full. The write's own drafts would otherwise change the folder, and a script that updates a sparse array region by region would be refused.
- gcsfs and s3fs are made to tell the generation or the ETag of the answer that has the bytes.

## Options that lost

None was built.

| Option | Why not |
|---|---|
| Workers compare each answer's date with the opening, and nobody lists | A chunk that is deleted between two reads, or during one, would be the fill value |
| Refuse any absent chunk of a large array in a bucket | xarray leaves out chunks that are all NaN, so most tiled ocean archives would need `unchanging=True` |
| List the first page at opening, and refuse absences only if that is dense | One missing day would refuse an archive that nobody had touched |
| List in the background from the opening on | It costs as many requests, and a read would wait for them |
| The server's own clock, from the `Date` of an answer | obstore does not give it, and a file server has none to ask without a write |

## Figures

On an imitation of Google's storage, a day of one of six variables of 20,000 chunks lists under 5,000 names, where it listed 120,000. Two days of one of ten variables take under 150 requests in all.
Through s3fs, ten chunks take ten requests.

## Other engines

[The first design](file-versions.md) read another engine's file at once, as the engine may read other files too. That decodes a whole folder of GRIB to draw one map, and refuses a large one.
Such an array is now sent to the workers, and the file that the engine was given is watched. A raster tells its other files, which are watched too. Any other engine's are not.

## Hundreds of variables

A worker opened a NetCDF file anew for each variable that has no chunks, and the library describes all the variables each time. Keeping a handle would have left the file locked.
So the sandbox finds the variable's address, as it does those of chunks, and the worker reads the bytes itself.

## Wrong guesses

- That an earlier version of an object needed only to be asked about by its own name. s3fs leaves `version_id=` out of a file's pickle, so the workers read the latest. With `unchanging=True` that was already a wrong answer, in silence.
- That a read's window is what workers decode. The planner narrows a selection of a formula afterwards, so one map of 30 million absent chunks had the driver look for each, for two minutes.
  A folder is now walked if much of it is wanted. Such a read still lists all of its variable, in a bucket too.
- That the listing could be made where a read is added to the graph. Opening adds a read of the whole array, which is never run if it is only sliced.
