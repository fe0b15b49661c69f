# The last checks of the release

A model that had written none of the library made these checks, so they are not a person's. Each ran on three cores of a machine whose load average was 60 to 90, so the times say nothing about speed.

## A first reader, at 6c58448e

The reader had seen only the README, `docs/` and `CONTRIBUTING.md`, and installed `.[xarray,ray]` from a clone. Every cluster was on loopback. Nothing was run under systemd, through `sudo` or on separate machines.

| Task | Outcome |
|---|---|
| Run the README's job on `skerry up --machines 3`, and on two of `skerry node` | Both worked at the first try, with the same answer |
| Back up, destroy and restore the disks of `skerry up`, three disk servers, and a folder | Each passed `verify`, and gave the values from before the backup. A save from after it was gone, as the page says |
| Empty one disk, and repair it | It worked |
| Add `rms` and `cityblock` in a scratch copy | `make docs` and the 11 tests that name them passed. `make lint` failed. `make quick` was not run |

These were wrong or missing, and the pages are mended:

- Both backups' `rsync` commands failed, since it makes only the last folder of a path. The page's own test had hidden that by making the folder itself.
- The page said that an older copy of a folder store is refused. That is so only on another drive. It also never said what `STORE` is, or where the secret is.
- `skerry up` had one line. It did not say that it needs the extra `ray`, stays in the foreground and begins its store. The page's mesh of 512 waits on it for ever, though it says why.
- Disk servers on one computer need `--name`, and a head on other ports needs `HOST:PORT`. Only the errors and `--help` said so.
- The example operation has no types and had a line that was too long, so the lint refuses it. It calls `sk.sqrt`, which the library cannot. The entries for `OUR_OWN` and `examples.toml` had no example.

Not mended: `skerry status` with no address did not find the cluster, whose ports began at 22000.

Ten rows of the changelog's table were tried, and each was true. `put` into a Zarr array says only "assignment destination is read-only", so the changelog no longer claims that every error says what to write.
Its step for dry runs said "use `sk.explain`", though two of the old examples already did so inside the block. A test holds the known issues to the bugs' entries, and it passed. Their expected failures were left to CI.

## Upgrading and installing

The tests had archives that 212931b and 1df7273 wrote, with three dtypes on a mesh of one axis, and none for 444eece or 12385896. `make upgrading` now has each commit's own code write its stores, beside today's other packages.

- **Stores.** Four commits each write a folder, three imitation machines, a bucket (moto), three disk servers and three nodes. Each store has 19 dtypes of random bits, 8 shapes, 9 placements, a partial, a view, a dict, three copies, and a `DataArray` and a `Dataset` with no labels.
  What a commit refuses to save is left out: times and `copies=` before 444eece, and three copies in a folder or a bucket. That leaves 39 to 43 saves. Today's code verifies the store, loads each save on two meshes, saves over one, and repairs.
- **Examples.** 12385896's own tool runs its pages, with their meshes shrunk and their store begun, which is the changelog's first step. An example that fails must pass once the changelog's other step is applied.
  Its two examples for Slurm and its shell commands for clusters are not run. Instead, every public name and option must remain.

| Commit | Check | Outcome |
|---|---|---|
| 6c58448e | 20 stores | All passed. The saves' names were edited during this run, and it did not yet compare byte orders |
| 6c58448e | Examples, before the script applied any step | **Five pages failed,** with eight examples. Each was a bare `dry_run=True` |
| 6c58448e | Examples | Those eight pass with `sandbox=False`, and all the others as they are. So do the three scripts. All 712 names and options remain |
| 6c58448e | The wheel with no pins: Python 3.13.0, NumPy 2.6.0, zarr 3.5.0 | The main job at "small" on 2x3 matches NumPy to 5.9e-15, with checksum 084d4041 |
| 6c58448e | `make demo` in a fresh clone | It matches NumPy to 8.9e-15, with checksum 3f6b7f17 |
| With 61f46c8d merged | The four folders again, now with byte orders | All passed |
| 37004995, whose library is the final one | All of `make upgrading` | All 20 stores and all the examples passed. The wheel with no pins and `make demo` gave the checksums above |

## Random programs

The aim was 10,000. Three cores of this machine run about 11 a minute, so that would take 15 hours.

| Commit | Seeds | Outcome |
|---|---|---|
| e9fd901e | From 281000000, for 30 minutes | 333 programs reached 56 of the 66 rules. None gave a wrong value. **One failed:** [more room had it refused](bugs/kept-upload-crowds-out-later-work.md) with `spill=False`, as on 12385896. That bug is open |
| 0bfbbedb | From 290000000, for 43 minutes on ten cores | 1,236 programs reached 55 rules. None gave a wrong value. **Two failed,** both by a dry run's prediction. One [spills more than was predicted](bugs/gather-spills-more-than-predicted.md), as on 12385896. The other came from the change that 1aed9e1d undid, and passes on that commit |
