# Shrinking the API, the operations and the plans

**The problem.** The source had 39,646 lines of code against an aim of 35,500. The share of `api` (without
its adapters, files, blocks and chunks), `ops`, `plan` and `layout` was 13,155, and it was to lose 2,100,
with no feature, check, bit or public signature changed and no denser lines. One reader read all of it in
order.

**The outcome is a miss: about 650 lines went.** That is net of 32 that longer names cost, and of 10 for fixes.

## What was removed

| In `ops`, `plan` and `layout`: 288 lines | |
|---|---|
| Each rule that routes rows worked out its bytes, scratch and lag by three calls | `Route.costs` |
| Seven kernels each allocated a result, and four each wrapped that for tiles | `Filling` |
| Nine small classes only bound a few constants to a function | `Bound`, or `functools.partial` inside a plan |
| `Push` had a mode for new arrays, which only `nonzero` used, with a class that posed as rows | `Push.send` takes a function |
| Copies of: a box by labels, maps along one axis, making a dimension plain, a monoid's result for no terms, an operand to write over, cutting a layout further, the layout of a slice | One of each |
| Five imports for the names that every rule needs | `skerry.plan` exports them |

| Mostly in `api`: 392 lines | |
|---|---|
| The reductions that skip NaN repeated the others' signatures, in a file of their own | One signature for each family, in `statistics.py` |
| Applying a rule or an elementwise function, and giving its result chunks | `by_rule`, `by_element`, `with_chunks` |
| Reading axes, shapes and numbers | `arguments.py`, `read_number` |
| A decorator on each distribution of `Generator` | Every method that takes `**place` gets it |
| The names of the dtypes, imported and then listed again | Listed once |
| The group-by rule took its kernel's fields one by one | It takes the kernel |

The Fourier transforms and `pad` now go by tables, where they tested or built their functions' names. Some
uses of names stay. The table of partials is keyed by an operation's name, which NumPy's own functions
alone may bear. Statistics by group are named by flox. And three workarounds in `array.py` know which
function of SciPy, Pint or xarray is calling.

**The check that nothing changed.** Every call in `tests/ops/rules/calls.py` was made in eight ways: under
two policies, with chunks, from NumPy's arrays, and with singles and NaN, integers, complex numbers and
durations. Each gave a line with its plans and their bytes, and its results' layouts, chunks and digests,
or its error. Each public name gave one with its signature and its docstring's digest. The 4,177 lines were
the same before and after each step. Speed was not measured, as the machine was busy.

## What did not pay

- **Dead code.** Vulture, a search for names that nothing imports, and the driver's coverage under part of
  the tests found one function, of three lines. What no test ran was corners and errors.
- **NumPy's own Python code.** Of 255 calls whose function is written in Python, 150 gather their operands,
  mostly through `asanyarray`, or fail. Nearly all the rest only call our method back, or build their result
  on the driver. That leaves the splits, the stacks, `flip`, `moveaxis` and `rollaxis`. Ours are a few lines
  each and must keep their signatures, and NumPy's can be reached only from behind its dispatcher.
- **NumPy's errors, from a stand-in array.** For `reshape` it would save 7 lines, but making the stand-in
  for a new shape took 11 µs, against 3 µs for our own check.
- **Converting arguments by their annotations.** 43 lines only call `as_array`. A dozen functions must not
  convert, such as `put` and `full_like`, so each reader would have to know a rule and its exceptions.
- **Making every public function an operation** would save about 130 decorators. But functions such as
  `transpose` must not be one, so that dates and quantities reach the operation inside them, and nothing
  would then show which is which.
- **One algorithm for rows, masks, sorting and quantiles.** Indexing, masks and look-ups already share one
  router, and sorting and quantiles one `select`. The remaining pairs are a general way and a quick or
  lean one, so to remove either is to lose speed, the memory bound, or bits.

The wrong guess behind the budget was that this code had second mechanisms. At the start 1,435 of its lines
were imports, and 2,756 more were the signatures and decorators of 1,487 functions, whose bodies average
about six lines. To lose 2,100 would take dropping features.

## What the reading found

About 425 expressions that looked doubtful were compared with NumPy, many of them in nine dtypes, on two
meshes and under two policies. Each of these now has a test in `tests/api`, by subject (at first in `test_wrong_answers.py`).

| Found | Cause |
|---|---|
| `sort`, `unique` and their like were wrong for `float16` with many `-inf`. The fault campaign met it first | NumPy 2.4.6's sort in AVX-512 is wrong, even for 1,000 elements and with no NaN. Workers now ask for its stable sort, which is slower |
| A scalar's `** 0.5` gave NaN for `-inf` and kept the sign of `-0.0`; a boolean's `** 2` was `int8` | Only NumPy's arrays take those shortcuts |
| `ptp` of `int8` wrapped round, though `out` was wider | NumPy subtracts in `out` |
| `unwrap` lost the sign of a first `-0.0` | It added 0.0 |
| `fft(x, 2.5)`, a `kth` out of bounds and a misspelt `mode` of `choose` were accepted | No check |

Mended later: `x.flat[True]` gave element 1 where NumPy's gives element 0, and is now refused, as NumPy has
deprecated it. A median of zero has NumPy's sign, and `sort(kind="bad")` raises.

Left as they are: a quantile of zeros may have the other sign, which in NumPy's depends on the length of the line.
`intersect1d` and `setxor1d` of `int64` with `uint64` compare exactly. NumPy rounds both to floats first, and so
can give a number that is in neither array. [The page on accuracy](../docs/accuracy.md) lists both.
