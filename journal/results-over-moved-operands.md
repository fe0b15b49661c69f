# A result takes the place of its moved operand

**Problem.** `x = sort(x, axis=0)`, with that axis split, held over two shards. The operand was moved a panel at
a time, to spare a whole copy. But a panel takes a strip of every row, so no page of the source could be freed
until the last.

**Options.**

- Free the source panel by panel. Not built: strips are a few pages wide at best, and often less than one.
- Move the operand whole, and write the result over the copy. Built. The exchange already frees a dropped source
  as it sends, and if the source is kept, the copy is the result, so nothing is lost. A stage does it when the
  result has the copy's layout and size. Otherwise the kernel frees the copy block by block, which needs its
  batch to come first in memory, as it does for FFTs and gufuncs. A whole move can also be shared by two operations.
- For a permutation of rows, the owner frees each row once it is sent. Built, for an index that the driver can see.

Real memory at the peak, in shards, for 6000x6000 float64 (or half as many complex) on 2x2:

| | Before | After | After, if the source is kept |
|---|---|---|---|
| `sort` | 2.35 | 1.16 | 2.16 |
| `argsort` | 2.41 | 1.20 | 2.21 |
| `fft` | 2.08 | 1.26 | 2.14 |
| `rfft` | 2.19 | 1.25 | 2.18 |
| A gufunc | 2.26 | 1.22 | 2.21 |
| A permutation | 2.21 | 1.37 | 2.20 |
| `x + x.T` | 2.16 | 2.13 | 2.13 |

**Both sides of `x @ x.T`.** A covariance of a field that is split by time gathers the same panel for each side. Equal panels of one
operation are now common subexpressions, so the data moves once. An EOF analysis of 365 maps on four workers went from 1.4 to 1.7 s of
processor time to 1.0 to 1.1 (four runs each, on a busy machine). A symmetric kernel would halve the arithmetic too, but it has other bits, and
whether two operands are one array is known only to a pass, which must change no bit.

**Missed.** `x + x.T` reads its source twice, and had to wait for [a step of its own](bugs/move-read-as-a-view.md). A permutation whose index is on the workers, or of short rows or of
columns, still holds two shards, and the memory limit counts two for any permutation. A result much smaller than
its operand, such as a median, still goes by panels.
