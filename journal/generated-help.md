# Help that is generated, and other packages' tests

## Docstrings

343 of 387 public functions had one line of help. Writing the rest by hand would have let the notes on placement drift
from the rules, and planning examples on import takes about 20 s. So `make docs` runs a table of examples, plans each on large
operands in a dry run, and writes one text file that is appended to the docstrings on import. That took 5 ms on a busy machine.

The tests run every example, and do not compare the file with a fresh one, so a note's figure can lag until `make docs` is
next run. The example of `share` needs a cluster, and is the only one that is not run.

Reading the generated notes showed that `explain` predicted no movement for a `convolve` whose dry run counts a halo of 56 bytes.

## Other packages' tests

NumPy's tests make their data with NumPy, so putting `skerry` in its place would have tested our constructors and little else.
Each call of a function that we also have is made on the mesh instead, and its result is read back.

That found one silent wrong answer, `delete(x, True)`, which deleted position 1 where NumPy refuses. It also found that transposes
refused lists, and `isin` a harmless `kind=`. scikit-learn's found that its Cython refuses our read-only copies. SciPy's found
nothing, which we doubted, and so checked that its tests really received our namespace.
