# Files of two dtypes were joined without a cast if one was persisted

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

One year was stored as integers and the next as floats. With either persisted, `np.concatenate` gave integers, in which the floats had been taken bit by bit.
`concat` cast its operands only if `sources.joined` declined. That shortcut accepts several dtypes, since it casts as it reads, but it gave persisted operands to the rule as they were.

## The fix

It casts them too, which costs nothing if the dtypes agree. The other shortcuts select, transpose or unpickle one file, or join formulas whose files have one dtype, and needed no change.

A join also noted one window for each file when it listed chunks late, though two unpickled arrays can share a file. It now notes one for each of its parts.

## Tests

`tests/io/formats/test_mixed_joins.py`, which has random programs over files of mixed dtypes, units and byte orders, persisted or not.
