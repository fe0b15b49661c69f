# A large Zarr array is listed where it is read, and not as it is opened

## The problem

Opening noted the version of every chunk of every variable, so that a later read could tell a change. Google's hourly ERA5 has 273 variables of about 750,000 chunks, which
is 200,000 pages of listing: hours, before the first line of an analysis. Each chunk then cost three requests through gcsfs, as we asked for its version after reading it.

What replaces the listing must still raise for a source that changes, must never mix two versions, and must not take a deleted chunk for the fill value.

## What cannot be known

A bucket keeps no trace of a deletion. A chunk that is absent at the first look may have been absent at the opening, as a tile of land is, or may have been deleted since.
Only a listing at the opening tells them apart. So a design must list everything, or refuse every sparse archive, or accept that one history.

## The first design

It accepted that history, which was [a wrong answer](bugs/chunk-deleted-before-its-first-read.md). [The second](#the-second-design-which-is-exact) replaces its rules for absent chunks in a bucket and for clocks.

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

## The second design, which is exact

A late look accepts a chunk only if a date shows that it is as it was at the opening. An absence in a bucket has no date, so it is refused, with the advice `unchanging=True`.
The opening then does what keeps that refusal rare. It decides once for all its large arrays, as it ends:

| Chunks in all | A bucket's archive is |
|---|---|
| Up to 100,000 | Listed, many prefixes at once. A missing day works |
| Up to 10 million | Listed if the first or last row of any of the first 128 arrays by name has a hole. Land in one of those works, and so does a store that is partly filled |
| More | Never listed. ERA5's time axis is longer than its data, so a sample would have it listed for hours |

So what is refused is an absent chunk among over 100,000 whose sample has no hole, such as a missing day or a seasonal gap, and any in over 10 million. 12385896 read those.

The limits were at first 50,000 chunks and every nth array, up to 16, and this entry said that land worked. That was false. A model tester found that land in one of 20 variables was
missed half the time, by the order of the names, and that one missing day refused 40 years of four daily variables. In all, 12 of its 20 reads were refused.

**The opening's date is read from the store's own clock.** A bucket's server is asked for an absent name with no credentials, and its `Date` is read until it ticks. obstore tells its address only in the text of an error.
A file server dates a temporary file, in the current folder, the home folder or one above the store. If neither can be done, the date is ours less 15 minutes, and an archive whose sample is newer than that is listed.
The second listing of earlier reads, which only kept versions from mixing, has gone.

| Option | Why not |
|---|---|
| List in the background | A deletion on the script's next line would race with it, so it is not exact |
| A budget for each array | Six variables of 20,000 chunks would each be listed, to read one day of one |
| Spend a fixed budget, and refuse only beyond it | Every opening of ERA5 would pay all of it for nothing |
| Sample 32 chunks at random | If a twentieth of the tiles are land, that misses one time in five. A whole row cannot. It is kept for rows of over 1,000 |
| Ask about a sampled chunk, and do not list its row | gcsfs makes two or three requests of each question: 164 in all for ten variables, against 104. obstore does ask, as its listing has 1,000 names |
| Work out only the first of a version's marks | It gained nothing that could be measured, of 22 microseconds a name |

Opening an imitation of Google's storage through gcsfs, with the server in the same process and three busy cores, once each:

| Archive | Before | After |
|---|---|---|
| 2 x 100,000 chunks, dense | 0.2 s, 9 requests | 1.0 s, 15 |
| 3 x 14,600, dense | 0.1 s, 9 | 4.3 s, 52 |
| 2 x 100,000, a tenth of them land | 0.2 s, 9 | 17.7 s, 196 |

That is the price of the right answer, and `unchanging=True` spares it. The imitation ignores `start-after`, so obstore's counts on it mean nothing.

What no date shows: an older version that comes back when a newer is deleted from a versioned bucket, and a replica's objects, which keep their source's dates. No real bucket or file server was tried.

## Why a missing day among over 100,000 chunks stays refused

Seven daily variables over 40 years, with one day missing, read at 12385896 and now need `unchanging=True`. We looked for a design that has all three of these, for up to a few million chunks:

1. An archive that nobody changes reads with no new argument.
2. A chunk that is deleted after the opening never reads as the fill value.
3. The opening does not list everything. `era5_in_a_bucket` allows 150 requests for 200,000 chunks.

**There is none.** Take a chunk whose name no answer has covered when the opening returns. In one history it was never there. In another, the script's next line deletes it.
From then on the bucket gives the same answers in both, as it dates only what it holds. The first rule wants the fill value, and the second an error. So with both, the opening must cover every name before it returns.
An answer has at most 1,000 names, and no count or digest of a range, so that takes 200 requests for 200,000 chunks. Each design therefore gives up one rule:

| Design | Gives up | How |
|---|---|---|
| List in the background from the opening, and accept a hole once that has ended | 2 | A deletion that comes before its page passes. The gap is seconds at 100,000 chunks, and minutes at millions |
| List an array at its first use, and accept its holes if none of its chunks is newer than the opening | 2 | That mixes no versions of one array, and is what xarray on Dask gives. But an archive that is being deleted, or rewritten with `mode="w"`, reads as NaN with no error until its first new chunk arrives. It was [the first design's fault](bugs/chunk-deleted-before-its-first-read.md) |
| List up to a few million at every opening, as 12385896 did | 3 | It is exact, and only `_CHEAP` need change. 200,000 chunks took 196 requests and 18 s above, so 3 million would take minutes before a script reads one map |
| List one whole variable as the sample | 1, less often | It finds a day that all variables lack, and misses one that only another lacks. Every opening pays for it |
| List only the rows, by a delimiter | 1, less often | It helps tiled arrays only. With one chunk to a day, the rows are the chunks |
| Ask for delete markers, or Google's soft-deleted objects | 1, less often | Only some buckets keep them, readers often may not list them, and a deletion by version leaves none |
| Remember a refusal, so that the next opening lists | 1, once | The first run still fails, and the argument is the simpler remedy |

None was built. The product keeps rules 2 and 3, since a refusal that names its remedy costs less than a wrong answer, or than minutes at every opening.

## Telling a folder that has been moved

A rename sets a folder's `ctime` and not its `mtime`, so equal dates at first passed for "not moved". But any later entry makes them equal again.
The same tester swapped two days' folders and rewrote a tile in one, and the other tiles gave the wrong day's values.

A rename also dates the folder that is entered. So a folder has been in its place since the earlier of its own `ctime` and its parent's, whatever has happened since.
An append changes both `c` and the array's folder, so the inode of `c` is noted at the opening, as the array's is.
If that inode is used again, the new folder's entries have all arrived since the opening, and their dates show it. Flat keys have no folders, and each file's own `ctime` tells.

Only a link and its target were dated, so a swap of a folder above the target gave wrong values too, and a chunk whose target had gone was the fill value. The same rule now holds for each step of a link's way.
A folder above the array is trusted while the array's inode stays the same. So a relative link is not checked if someone swaps such a folder and then moves the array itself into the new one.

The price is a refusal where a folder and its parent have both changed with no move. That takes an append along the second dimension in format 2 with `/` in its keys,
or a new row together with a change in an old one. To note every row's inode would spare those, but is the listing that we set out to avoid.

## The third design: no folder's date, and no second clock

The second design still [gave a wrong answer](bugs/late-listing-trusted-dates.md) where it trusted a folder's date, our own clock or a versioned bucket's dates. The section on moved folders above is history.

- **A folder is listed as it is opened,** as at 12385896. A file keeps its dates when a folder or a link above it moves, so only folders' dates could show that, and each rule about them had a hole or a needless refusal.
  A sparse array is walked, and a file server is asked about 32 files at once. With `unchanging=True`, over 100,000 chunks are listed late, with no dates.
- **A bucket keeps the second design,** whose dates are all the server's. Our clock less 15 minutes no longer stands in for one that cannot be read.
- **An S3 bucket that keeps versions has no usable dates.** One request for an array's metadata tells, as its answer then names a version. Google's and Azure's bring nothing back at a deletion, by their documents.
- With no usable dates, up to 10 million chunks are listed, and any more are refused.

| Option | Why not |
|---|---|
| Note only a folder's names and inodes, and date the files later | It needs the file server's clock, and format 3 has more folders than chunks |
| List a folder's array at its first use | A deletion on the script's next line would pass |
| Date a bucket's opening by the newest object that a sample shows | It needs no `Date`, which a proxy may set. But chunks are written in any order, so it would refuse unchanged archives |

These are the seconds that `sk.open_zarr` took on ext4 with a warm cache. The machine was shared and very busy, and the new code ran before and after the old. No file server was timed.

| Array | Before | After |
|---|---|---|
| 2,000 chunks | 0.02 | 0.06 |
| 100,000 in format 2 | 0.08 | 1.2 and 1.3 |
| 100,000 in format 3 | 0.08 | 2.4 and 1.9 |

To list 30 million chunks of which ten are there takes 0.12 s. A folder as large as ERA5 would take about an hour, and so needs `unchanging=True`.

## Other engines

[The first design](file-versions.md) read another engine's file at once, as the engine may read other files too. That decodes a whole folder of GRIB to draw one map, and refuses a large one.
Such an array is now sent to the workers, and the file that the engine was given is watched. A raster tells its other files, which are watched too.

Any other engine's were at first not checked, so a control file's data could be replaced unnoticed. Its reads now run under [the watcher of users' functions](files-of-functions.md), and the worker itself judges the log against the moment of the opening.
A file that has been replaced, deleted or added since then raises. The listings of the data's folder, the current one and home go with the array if they have up to 500 entries, so an output beside the input is no change.
Three GRIB files through cfgrib took 0.47 s with the watcher and 0.48 s without. On a kernel that allows no watcher, only the named file is checked.

Both were taken back, as they gave [wrong answers](bugs/other-engines-lost-the-scripts-state.md). Another engine is again read at once.

## Hundreds of variables

A worker opened a NetCDF file anew for each variable that has no chunks, and the library describes all the variables each time. Keeping a handle would have left the file locked.
So the sandbox finds the variable's address, as it does those of chunks, and the worker reads the bytes itself.

## Wrong guesses

- That an earlier version of an object needed only to be asked about by its own name. s3fs leaves `version_id=` out of a file's pickle, so the workers read the latest. With `unchanging=True` that was already a wrong answer, in silence.
- That a read's window is what workers decode. The planner narrows a selection of a formula afterwards, so one map of 30 million absent chunks had the driver look for each, for two minutes.
  A folder is now walked if much of it is wanted. Such a read still lists all of its variable, in a bucket too.
- That the listing could be made where a read is added to the graph. Opening adds a read of the whole array, which is never run if it is only sliced.
