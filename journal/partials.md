# Partials are reduced first, and no float is scaled

**Problem.** Applying a function to each term of a partial saves a reduction, and is right only if
f(a ⊕ b) = f(a) ⊕ f(b) for every value of the dtype. DTensor decides by lists that mostly ignore dtype.
These were reproduced in its version 2.13 on 4 ranks, and are now in `tests/api/test_awkward_shards.py`:

| | DTensor | NumPy |
|---|---|---|
| `sum([2, -1, 1, 1]) * inf` | nan | inf |
| `sum([1, 0, 0, 0]) / 0.` | nan | inf |
| `sum([1e10 + 1, -1e10, 0, 0])` as float32 | 0 | 1 |
| int8 `sum([100, 100, 0, 0])` as int64 | 200 | -56 |

**Options.** JAX raises when a partial meets an operation with no rule for it, which is safe but would
stop ordinary NumPy code. Reducing always is safe too, but `a @ b + c @ d` would pay twice. We reduce unless
a short table, keyed by operation, monoid and dtype, says otherwise, so a forgotten entry costs only time.

**Why no float is scaled.** By infinity or over zero, terms of mixed sign give NaN, and ocean code does
divide masked sums by zero counts. By 10, the terms (1e308, -1e308) overflow though their sum is 0. Only a
known scalar of magnitude at most 1 is safe from those, which would let `mean` stay partial. But the plan would then
depend on a scalar's value, to put off one reduction that is nearly always needed next. Integers wrap, so
they may be scaled.

**A wrong guess.** The table first let float partials be subtracted, as they may be added. Testing each entry
as a homomorphism, identities included, refuted it. The identity of a float sum is -0.0, and
-0.0 - -0.0 is +0.0, so `-0.0 - 0.0` came out as `0.0` once both were partial. The rule checker had passed it,
since it allows floats a tolerance. The entry now covers integers only, and `a @ b - c @ d` costs two reductions.

**What remains.** Adding float partials reorders a sum, so the [tolerance](../docs/accuracy.md) is stated against the
terms' magnitudes. A read never replaces a partial by its total, or a `print` would change later bits.

# One order of adding

**Problem.** Random program 1008575 read a product that was partial over two mesh axes, and its transpose, with different
last bits. Small shards were reduced up a tree, large ones in rank order, and a plan could reduce either axis first.

| Option | Why not |
|---|---|
| Document it, as we did at first | `y.T` is data movement, which is promised bit for bit |
| Reduce before every view | `(a @ b).T + c @ d` would pay twice |
| Let a read replace the partial by its total | A `print` would change later bits |
| **Bracket the terms alike in every plan** | Chosen: `layout/folding.py` |

An exchange already holds all the terms of a chunk at once, so it can fold them in the tree's order for nothing. The
tree now goes one mesh axis at a time, which adds a level on some shapes. The real price is that a float cannot be reduced over an
earlier axis while it stays partial over a later one. Asked for that, we reduce both, and put the total back as one term.
