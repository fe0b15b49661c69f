# A change to a listed package's insides that touches no audited block

Kind: wrong. State: open.

Found by the study of the known bugs, and kept by design.

## How it showed

A script set `colorsys.ONE_THIRD`, and a function used `colorsys` on one line in 40,000. The workers computed that line with the usual value, and nothing raised.

## Cause

[Workers get only the documented settings](../declared-imports.md) of a listed package, and the audit computes only a sample of the blocks again. The same holds for what a script sets in
the C library, or a listed package's, through `ctypes`. `Mesh(setup=...)` makes the answer right, and `audit="all"` refuses it.

## Tests

Expected to fail, in `tests/api/cases_shipping.py`: `change_to_a_listed_packages_insides_that_touches_no_audited_block_is_noticed`.
So is `change_to_a_listed_packages_insides_that_is_undone_before_the_read_is_noticed`. There the change has gone before any block is audited, so `audit="all"` misses it too.
`persist()` before the change is undone refuses it.
