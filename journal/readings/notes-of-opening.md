# A reading of the fixes to held objects, options and notes of opening

A reader who wrote none of them tried to break the fixes to [held objects](../bugs/pickle-changes-held-objects.md), [`tempdir`](../bugs/tempdir-is-not-sent.md),
[options that are a package's own collections](../bugs/option-changed-its-default.md) and [notes that something is open](../bugs/note-of-a-load-is-sent.md).
Each function ran on a real mesh, and was compared with the script's answer.

## What broke

- [An option was taken for a note](../bugs/option-taken-for-a-note.md), so workers used its default. That was new, and is fixed.
- `AUTO is self.mode` is false with no error once the script has changed `AUTO`. That [was known](../bugs/is-on-a-copied-value.md), and now has a case that is expected to fail.

## What held

- 62 functions gave the script's answer both at e6a87bc and with the fixes. They used pandas, xarray, SciPy, scikit-learn, gsw, cftime, Pint, statsmodels, Numba, Matplotlib, xclim and others,
  27 of them after the script had changed options of pandas, xarray, scikit-learn and Pint. One more, a forest with no seed, was refused by both. In those 28, nothing in a real package was taken for a note.
- Masked arrays that were empty, of no dimensions, broadcast, in Fortran order, of records, strings or objects, over a `matrix` or a `memmap`, or read from NetCDF.
- Big-endian matrices, strings and times. Weak sets in a cycle, on a class, and copied. A `tempdir` that is a `Path`.
- A package's dict or array under two names or in two modules, changed in place or replaced.

## What is left

- The dtype `"c"` arrives as `"S1"`, as before, and one whose byte order is spelled out as the machine's own loses that spelling.
- A package that opens `self.default`, an attribute of its class, still raises on a worker. That is among [what is left](../bugs/note-of-a-load-is-sent.md).
- A note is still judged from bytecode, so a value that equals another argument of the opening call can pass for its default. Such a function is tried on made-up data.
- The guard of `..` on the import path was read, but not tried. Nor were several machines.
