# A mask whose true bytes are 255 was miscounted

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed

A column of 13 True, from one of Pillow's images, summed to 243.

## Cause

A short sum added the mask's bytes, and took them for 0 or 1.

## Fix

That sum compares them with zero first. Mending booleans at each way in was considered: there are uploads, files, loads and users' functions, and only this one kernel relied on it.

## Tests

`a_mask_whose_true_bytes_are_255_is_miscounted`. `tests/api/test_odd_bytes.py` tries 17 uses, compiled and not, and masks from a file and a function.
