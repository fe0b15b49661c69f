# Reducing by group

**Problem.** Group-by and resample were a scatter with `ufunc.at`. That routes every row to its group's owner,
or fills a private copy of the result only if it is small.

**Options.**

- A product with a matrix of ones. Not built: it does the work once for each group, one NaN spoils them all,
  and there is no such product for `max`.
- Labels: the grouped dimensions are reduced, and the groups are a new whole dimension. Built. The engine
  then chooses between a partial and moving the array, as for any reduction, and the labels may be on the workers.
- If the driver can see that the groups are consecutive, as for resampling, move each cut to the nearest start of
  a group. Built first, and it moved under 2% of 7300 daily maps. But to move slivers of a file, the workers had to
  store it, so a yearly mean of a file larger than memory was refused.
- For such groups, leave the array alone. A group belongs to the part in which it starts, and the next part sends
  back its total for the rest of that group. Built in its place. It moves one row of the result for each cut, and
  is offered if a group starts in every part.

**One pass.** A mean that skips NaN needs sums and counts, so the kernel can make both. It has no footprint, and
reads its operand in order, which suits a file of maps.

**Order.** Each group takes its terms in C order within blocks of at least 4,096, and the blocks are combined
pairwise. Wide rows are added whole and narrow ones by `ufunc.at`, which gives the same bits. So the error
grows with the length of a block, and then with the logarithm of their number. That is weaker than a plain sum's bound.
