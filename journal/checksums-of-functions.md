# A checksum for each cell of a function's result

## The problem

A result that is not stored is computed by each read, and a file or a server may change between them. Workers watched the function's files and sockets, and
kept the last 8,192 digests. That missed changes, refused harmless ones, and was lost with the worker: see [bug-element-read-twice.md](bugs/element-read-twice.md).

## The design

The result is cut into cells by a grid that depends only on its shape and layout. A cell is one place of the batch, such as a line or a chunk, unless a shard would
have over 2^18 or the result over 2^21. Then cells grow along the innermost dimensions. A function that may not be cut anywhere always gets the same blocks, and each is a cell.

The grid is part of the step's indexing map. Selections and tiles are rounded outwards to it, and panels do not cut a dimension along which cells are longer than 1.

For each cell a worker reports a CRC-32C of the result, under a key of 64 bits made from the operands. The driver keeps those with the call, in at most about 24 MiB for each result, and
refuses a read that contradicts them. The same table compares large replicas. A result that is stored whole keeps its one checksum a shard, for recoveries.

| Not built | Why |
|---|---|
| Keys by position | Selections and panels renumber the elements, and move them between workers. A key made from the operands needs no position |
| Cells of 1 MiB everywhere | One element would cost a thousand calls of a slow function, and no panel could cut a small batch |
| Sums over the boxes that were read | Two boxes that only overlap cannot be compared |
| Keys of 32 bits | Among 2^21, about 500 pairs would be equal by chance, and each would be a refusal |

Checksums cannot see a change between two reads that share no cell. So the driver also keeps the first audited block, if that is under 4 MiB, and computes it again at each later read.

## Cost

A sort of each of 50,000 lines, 8 GB in all, streamed on four workers of a loaded machine: 38 and 41 s of the workers' processor time, against 32 and 30 s before. That is about
1 s for each GB of operand, with its result, and a quarter of this quick function. A later read used to compute every block twice, and now does so once; that gain was not measured.

## What is left

- A package's ufunc in C is audited, but gets no checksums. Its cells would make one time series of `erf(x)` read whole rows of the file.
- A streamed function that gives two results for equal operands at different places is refused, though no element has changed.
- With `spill=False`, tiles could be far smaller than a chunk, which is now fixed; see [bug-function-called-for-every-tile.md](bugs/function-called-for-every-tile.md). That was the scheduler's doing.
