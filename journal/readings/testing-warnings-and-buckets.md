# Testing four fixes to wrong answers

A model that wrote none of them tested 448e8d6d, 4b5f57e7, 51e3bb13 and d5f437e9, against NumPy, xarray and fb21632b. The machine was shared.

## Fixed

- Under an integer scale, a fill that the scale's type cannot hold still read as a number (1e20 as -9.2e18), and 1.5 as 1. Of 21 combinations with such gaps, 12 did.
- With the server in `AWS_ENDPOINT` and a client of the user's own, the question about versions was addressed to Amazon. A hook stopped it before it was sent. An older chunk then passed, as it did where the address named the bucket.
- The marked subclass of ndarray reached a result's attributes.
- Under a filter, `np.diff(x, 0)` gave a copy.

## Open

- With no template, a function that returns empty blocks untouched is taken to pass everything along, so a block's count stands.
- Under a filter a running sum stops streaming, and an FFT takes six to eight times as long.
- If the function changes two coordinates, one step of a 415 MB archive takes 3.7 to 4.1 s, for 0.8 before. The passes grow with the archive.

## What held

248 expressions under a filter, with a handler and sharded without one; 41 functions for `map_blocks`, each in four forms; nine ways to name a bucket, on moto, after the fix.
xsdba, xskillscore, flox, gcm_filters and SciPy gave the same sums as before. xclim, xgcm and packed writes agreed with xarray in memory under a filter.

Not tried: MinIO, refusing or silent servers, credential providers, and a bucket named in the host.
