# Work that is kept aside

These commits are reachable from main, and none of their changes to the library is in it. Take each with `git cherry-pick`.
They were not ready in time for a full CI, and no tester has tried them.

- `f4f8f3ff` Keep more of the promises on memory, dry runs and NumPy's calls
- `9ef4cccf` Store a formula that would be one tile, and test the siblings
- `1df649ab` Try a function on one element if it refuses a made-up line
- `648f6633` Record the bugs of SciPy, xarray and the kernels in the journal
- `bf073e67` Shorten a line
- `d39b567d` Count the new patches, and expect a spline's breakpoints to be read-only
- `ed1e4c2b` Keep a mesh's waits, limits and leavings in bounds
- `b4b63b61` Let the reader process meet a huge chunk's index before a worker does
- `8850fe29` Give up a write that hangs at one file while its folder answers
- `0d5efedd` Test the siblings of functions' and dry runs' faults

`8da5fa46` is the sum of earlier work that CI refused: bug fixes, speed work and features. Its note told of a third wrong answer. The only one whose details survive is the interrupted opening of a virtual dataset.

A fix that let a queue outlive its head was undone: with a holder that spoke nonsense, it waited for ever.
