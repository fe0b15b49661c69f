# Carrying the state of packages, and not the lines that set it

This replaces the preambles of [an earlier fix](readings/preamble-fixes.md), which guessed which lines of a module to run again.

## The rule

A function runs inside a snapshot of the driver. The driver follows the names in the function's code into installed packages, and
describes the state that it meets: globals, fields, collections, closures, defaults and context variables. A worker compares that with
its own, and changes what differs for as long as the function runs. Who set it, and in what order, does not matter. Well-known
packages are not followed, and their options go through their own getters and setters. No line is run again for an effect.

## What must not be carried

A flag that says that something has been started would be a lie on a worker. So a package keeps what its own code sets to a constant or
counts up, unless a public setter that the function does not reach does that. It keeps addresses, process numbers, descriptors,
paths into its installation, credentials that the code does not name, random generators and whatever cannot be pickled. A collection beside a flag is only added to.
It keeps [its notes of what it has done, and the names that it made up](bugs/set-up-on-first-use.md).
These are judgements, and the tests in `tests/api/test_state_of_packages.py` pin each.

We ran 41 functions that use SciPy, scikit-learn, statsmodels, gsw, cftime, pint, xclim, flox, xeofs, netCDF4, Zarr and others, twice
each, after using them all on the driver. All gave the driver's bits. Workers changed at most two things for one, and those were caches. Sending 661 other
names from 55 packages showed that objects were paired by their places, so that one constant could be made to look like another. Now an object
is known by its name in its class's module, and a list that only has another order is left alone.

## Where it stops

It follows 600 functions, and objects six deep. A call through an object that the code does not name is not followed. State in
compiled code cannot be read at all; see [the bug](bugs/options-set-at-import.md).

| Option | Why not |
|---|---|
| Compare all of each package with a fresh import | It needs another process on the driver, and cannot tell a setting from what use has changed |
| Only compare the workers' result with the driver's on a sample | It shows no more than that data meets, so it is just a backstop for compiled code |

## Cost

On a busy machine, applying a function that uses only NumPy takes 1 to 2 ms on the driver, as before. One that calls into a large package takes 20 to
150 ms, and up to 0.7 s the first time. Its pickle has 10 to 270 kB. Entering a snapshot for a block takes 0.06 ms, and up to 0.5 ms
on a worker that has imported many of the well-known packages, where it took 0.05.
