# Views over immutable values

**Problem.** `x[1:3] += 100` must change `x`, but a slice of a split array may lie on other workers than its
base, so the two cannot share memory. DTensor 2.13 silently loses that write, and JAX has no writes.

**Choice.** Values never change, which also lets them be lazy and be recomputed. Arrays that NumPy would make
share memory form a family with one root value. A write goes up the writer's chain of views to make a new
root, and the others come down theirs when next used. Overlapping assignments are right for free, and a
worker reuses the old memory when nothing else can see it. No other design was built.

**The hard part** is that whether `reshape` gives a view depends on NumPy's strides, which we do not have. A
chain is replayed on a stand-in with the strides of a C-ordered root. Where the root might be in another
order, a write that would tell the difference raises.

**What the first version got wrong.** The first 5,700 random programs gave 17 failures, a few of them the
test's own. These, and reading the code with them in mind, showed:

- *We took NumPy's scalars for arrays of no dimensions.* After `best = error`, `error *= 0.5` changed `best`,
  and `total /= n` raised for integers, as did `x[0] += 0.5`. An array now knows whether NumPy would have a
  scalar in its place.
- *We took transposes for the only source of other orders.* NumPy lays out `astype` or `roll` of a broadcast
  array with the repeated dimension last, so a reshape of that is a copy, and we showed writes through it.
  `np.copy` keeps the order too, unlike the method. Some 8,000 programs later, `z.imag.ravel()` proved to be a copy.
- *We thought that C order wins when operands differ.* It does below 256 KiB. From there on NumPy writes the
  result over a temporary operand, so `(x.T + 1) * x` is C-ordered at 30x30 and not at 300x300.
- *A read could change later bits.* The last survivor of a family leaves it, to free the root, but did so only
  if it was up to date, as it is after a read. In a family, `y += z` keeps the layout; outside, it may take
  that of `z`, and so another order of adding. A stale survivor now leaves at its next use.

- *We noted the order on the value, which arrays share.* `np.einsum("ab->ab", x, out=y)` gave `y` the value of `x`,
  and `x` the order of `y`. A write now copies a value that others may have, if the orders differ. Trying
  some 470 expressions on operands in eight orders then found seven more results that NumPy does not lay out
  in C order, from `pad(x.T, 0)` to `histogram2d`; see [the reading](maintainers-reading.md).

**Still open.** A relative that is held only by a reference cycle goes when Python's collector runs, and that
moment could decide a later in-place result's layout in the same way.
