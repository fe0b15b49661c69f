# A file of Slurm's defaults was read in the locale's encoding

Kind: promise. State: fixed.

Found by a model, which saved the manual's example in 28 ways and read each.

## How it showed, and why

In a locale that is not UTF-8, an accent in the file raised `UnicodeDecodeError`, which did not name the file. TOML is always UTF-8, but no encoding was given.

## The fix

The file is read as UTF-8, and an error names it. `tests/cluster/test_slurm_defaults.py` has a test of each.
