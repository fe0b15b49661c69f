# Chunks behind a wrapper that renames them were not watched

Kind: wrong. State: fixed.

Found by a model tester.

## How it showed, and why

One array had an old row and a new one. Versions are sought beneath a store's wrappers, under the chunks' own names, so each was "absent" for ever.

## Fix

If a class of another package's does the reading, a chunk's bytes must come from a file of the chunk's own name, or the read raises. `unchanging=True` lifts that.

To read every such store at once would have been simpler, but a wrapper that only logs, waits or decrypts would then no longer stream. The check costs those one more look at each chunk. It cannot see a class that takes its bytes from elsewhere without asking the store within, while files of the right names exist too.

## Tests

`tests/io/formats/test_renaming_stores.py`.
