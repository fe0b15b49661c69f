# Declared imports, in place of mirroring packages' state

## The problem

A worker imports an installed package afresh, so it lacks what the script has set there. Up to 1df7273 we followed the function's
bytecode into the package, copied the state that it seemed to read, and tried the function on made-up data. That took 4,100 lines.
Thirteen cases were still wrong in silence, and about ten were refused for no reason. Each fix was one more guess at which values are
options and which are a package's own notes.

## Options

| Option | Outcome |
|---|---|
| Go on mirroring | The list of cases did not converge |
| Fork the driver | It serves no cluster. In an earlier trial, scikit-learn's KMeans and obstore hung in the fork |
| Only audit real blocks | In an earlier trial, a setting that mattered to one row in 4,000 gave 1 for 3 |
| List, declare or refuse | Chosen. [The audit](audit-of-functions.md) is its backstop |

## How it is enforced

The pickler checks each module that it is about to name, so most refusals come at the call, in a dry run too. On a worker, `__import__` and
a finder refuse the rest. Neither reads bytecode or stack frames.

- A finder alone misses a package that is already loaded. `__import__` alone misses `importlib`.
- It is the loader that refuses. xarray asks `find_spec` about many packages that it will never use.
- What a listed or declared package imports is allowed. An `ImportError` there would send it down its other path in silence, and a refusal would stop
  ordinary work for anyone who has cartopy or numexpr. Entry points are loaded by name, so they are recognised from their metadata.
- `importlib` does not say who asks. So a package that loads an unlisted one by name, after its own import, is refused with the usual advice. And a function
  could fetch by `importlib` an unlisted package that a listed one had already loaded, until [a reading](readings/declared-imports.md) closed that.
- Six optional packages change how xarray and pandas compute. A worker must have each just if the script has.

`setup` travels in the message that starts a worker, so local, Ray and Slurm meshes, recoveries and `release()` need nothing of their own. It is pickled once, as the mesh opens.
It gets neither the script's patches nor its settings: undoing those afterwards would undo what it had set.

## Numba

Numba notes the numbers that it freezes, but not the contents of arrays, a module's attributes, or anything in code from its cache.

| Option | Outcome |
|---|---|
| Refuse every compiled function that uses an array | Not built. It would stop any `guvectorize` with a table of coefficients |
| Send the machine code | Not built. It suits only the script's processor |
| Compile again, and compare the two LLVM programs with their names numbered | Chosen. It costs one more compilation for each signature, once |

All 18 pairs of a decorator and a change are refused, and none is when unchanged. So is stale code from `cache=True`.

## Cost

Milliseconds for the call, as medians of seven, on two workers of a loaded machine. The audit's work comes later, and is not in these.

| Function | 1df7273 | Now | 1df7273, with Matplotlib, xclim and datashader imported | Now, with those |
|---|---|---|---|---|
| `a + 1` | 9 | 6 | 10 | 38 |
| `signal.detrend` | 18 | 22 | 35 | 45 |
| A fit by scikit-learn | 160 | 14 | 202 | 42 |
| A fit by statsmodels | 545 | 18 | 611 | 54 |
| `special.erf` | 0.3 | 17 | 0.4 | 48 |

A foreign ufunc used to be captured once for good, and so missed a later `special.errstate`. The last row is from before it was made to
take only its own package's settings and NumPy's. With the larger packages, that cut one capture of `erf` from 69 to 10 ms of processor time, and one of gsw's `rho` from 39 to 33, in single noisy runs. With the larger packages, Pint's registry is about a third of a capture.

## What failed, and wrong guesses

- A recursive Numba function always differed from its fresh copy, which called the old machine code. The copy now gets a dispatcher of its own.
- A loader that had only `exec_module` made `pkgutil.get_data` return None, with no refusal.
- Putting an adapter in `sqlite3.adapters` is not all that `register_adapter` does, so the table calls that.
- Sending Pint's enabled contexts with every function refused xclim's spells: a worker had Pint, but not xclim's context. They now go only to a function that names Pint or a package built on it.
- The audit asks whether a function would be captured the same again. Any later import changed the answer, until the list of imports was kept apart.

## What still reads code

The names in a function's code decide which parts of the user's modules are sent, where a miss raises. They also decide which patches to listed packages are sent, and which cached calls
a worker repeats. There a miss is left to the audit. Removing those two would have made programs wrong in silence that are right today.
