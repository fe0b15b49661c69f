# `apply_ufunc` cut an array whose `chunks` showed one block

Kind: wrong. State: fixed.

Found by a model tester who wrote none of the library, at bb67c6d8.

Above 64 MiB, a function that took each map's mean away had nearly every value wrong, though the same script was right on a sample.
Chunks that nobody had chosen gave way when they made a large block. So did an array with no chunks, and `sk.apply_gufunc` and `map_overlap` did the same.

A function now gets the blocks that `chunks` shows, unless it is vectorized or on a tested list. [The design](../shown-blocks.md) has the options and the cost.

`tests/integrations/test_shown_blocks.py`: `test_apply_ufunc_does_not_cut_a_large_block`, and the three tests after it.
