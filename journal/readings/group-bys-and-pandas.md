# A reading of the fixes to delayed writes, group-bys and comparisons with pandas

The scripts ran on local workers, here and nearly all at e7555b1 too, and the outcomes were compared.

## What broke

No fix gave a new wrong answer. These are all at 212931b too, and lie beside [the fix for nanoseconds](../bugs/nanoseconds-differ-from-pandas.md):

- [pandas's `isin` missed most members of an array](../bugs/pandas-isin-misses-members.md).
- [A single date equalled none of pandas's](../bugs/single-time-differs-from-pandas.md).
- [`iloc` took a mask for positions](../bugs/mask-taken-for-positions.md).

[The check of a packaged file's loader](../bugs/packaged-file-undoes-an-option.md) missed seven ways to reset an option, of which two are now refused. It also refuses one function needlessly.

## What held

- 85 group-bys of 4.4 million elements, with missing labels, empty groups, kept dimensions and four dtypes, and four more under limits of 12 to 64 MiB.
- 176 nearest and linear interpolations, with NaNs and four ways of chunking, which were also compared with NumPy's.
- 21 ways to compute a delayed write under a `Client` of threads and one of processes, each with one write that succeeds and three that fail. No failure was hidden.
- 60 NetCDF templates, packed or not, that were appended to or filled twice. Delayed writes in an explanation left the old files alone.
- Archives that an explained job adds to or closes, SQLite's URIs, files given as bytes, and files with unwritten parts that are copied over.
- `equals` with arrays that cannot be compared, and 15 mixtures of variables and options for S3, which were checked as far as obstore's configuration.

## Leads

- `pd.array(x)` widens `float32`. Two more leads about pandas [have since been fixed](../bugs/mask-taken-for-positions.md).
- `storage_options={"token": ...}` beside `AWS_SESSION_TOKEN` raises obstore's error about a duplicate key.
- `dask.graph_manipulation.clone` of a delayed write is cancelled under a `Client`, and `client.get` of its graph as a plain dict raises.
- An older Dask and a real object store were not tried.
