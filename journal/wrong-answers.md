# Wrong answers at the edges

Trying the library from outside found 29 silent differences from NumPy, or lost meshes. None was in
the rules. These are the choices that fixing them needed. Tests are in `tests/api`, by subject (at first in `test_wrong_answers.py`).

| Problem | Options | Chosen |
|---|---|---|
| A write to `np.asarray(x)` vanished | Write it back, which no hook reports; or make the copy read-only | Read-only, wherever NumPy would have shared memory. A later write to `x` still does not show in the copy |
| `print(x.mean())` gave no number | Make `repr` wait too; or only `str`, `format` and a notebook | The second. Debuggers and test runners call `repr` on anything. Showing values in all HTML made xarray read every small variable of a dataset, so its requests are passed over |
| Every worker drew the same random numbers | Reseed each block, which needs its position and must keep replicas equal; refuse any function that holds a generator; or refuse one that draws | The last, by comparing states around each block. A fitted model holds a generator harmlessly. Python's own global `random` is not watched |
| A write through a bad index cost the array | Keep the old value beside the fault; or wait for the check | Wait. It costs a round trip for each write through an index on the mesh. Counts and other writes of our own skip it |
| NumPy's `shuffle` refusal hit Dask too | Match the caller's frame; or change the type's name in the warning | The name, `skerry.Array`. Sphinx then took the class for an alias, so its settings undo that |
| Running a `Mesh` cell twice leaked workers | Close a mesh when nothing refers to it; or when its cell opens another | The second. A notebook keeps old outputs, and on a cluster the new mesh could queue behind the old |

## Other libraries' workspaces

The peak of resident memory during one call in a fresh process, with NumPy 2.4.6, results included:

| Call | Peak |
|---|---|
| FFTs of 2**21 points | 1.5 to 4.0 lines of complex doubles |
| FFTs of 2,000,003 points, a prime | 9.0 to 10.0 |
| FFTs of 2 x 1009 x 1013 points | 1.5 to 4.0, so only a factor above the square root counts |
| `inv`, `qr`, `eigh`, `solve`, `eig`, `svd` of side 1,200, the worst dtype | 3.4, 3.2, 4.4, 5.4, 6.2, 8.1 matrices of doubles |
| A stable argsort of 4,000,000 doubles | 40 bytes an element |

Each function now states such a figure, rounded up, and the limit counts it. The FFT that took 966 MiB
under a limit of 200 is refused. Doing a long prime length in less memory was not tried.
`tests/plan/test_workspaces.py` runs each under the least limit that accepts it.

## Looking for siblings

Every function that shares a name with NumPy's, ufuncs aside, was called 400 times with awkward
arguments, and compared. That found one more way to lose the mesh (`ndmin=100`), and a mistake in
our own fix: once `concatenate` took Python's numbers as weak, so did `append`, where NumPy does not.
It also left some known differences: about twenty functions give a scalar where NumPy gives an array
of no dimensions, which shows only through an alias after `+=`.

## The floor on coverage

It is 85%. A large part of the tests (all but those of clusters, transports, fuzzing, chaos, other packages and most of
the store and of movement) reached 86% of lines, so the whole reaches at least that. Workers are killed
when a mesh closes, so only those of the meshes that tests share are counted.
