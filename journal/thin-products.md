# Products that tiles cannot change

**The problem.** Only one product joined stages: up to 64 rows mixed into up to 64 others, written as `a @ b` with the long
side last. With 65 members, or as `einsum`, or transposed, the update ran alone and needed a second ensemble. The obstacle
is bits. BLAS rounds an element differently by the shape of the block that it falls in, and passes may change no bits.

**The options.**

- *Our own loop for every size.* It has one order for each element, but is slower than BLAS beyond about 64 terms.
- *Tiles that are multiples of BLAS's fixed blocks.* Then a selection must be widened to whole blocks, and a halo's
  shifted tiles do not line up with them at all.
- *Give BLAS blocks of one shape, and pad the last.* If all columns of such a block go through the same instructions, it
  does not matter where a column falls. No BLAS promises that, so each worker tries it: a block of equal columns of random
  numbers must give equal bits. If no width passes, our own loop is used.

We use the first for up to 64 terms, in any orientation ([now 128](fused-products.md)), and the third for up to 1,024. A third kernel serves many terms
and few results, such as weighted means and the normal equations of a trend: it rounds the products and adds them as
`sum` does, so it can be carried from tile to tile. The choice follows from the whole arrays' shapes alone.

**Figures.** The main job with 49, 64, 65 and 100 members, and with its update as `tensordot`, as `einsum` and
transposed, is planned at 3 TB in 5.79 to 5.95 GiB. A detrend reads its file twice and spills nothing.

**Still weak.** The trial is evidence about one BLAS on one processor, and machines of two kinds in one mesh may choose
differently, as their BLAS already may. A product with two long sides still runs alone.
