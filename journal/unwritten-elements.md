# Elements that a function never writes

## The problem

xclim's drought factor leaves the first 19 days of each series as it finds them, and masks them afterwards. The audit compared that rubbish. If the script's
rubbish was steady, a right program was refused under the default. If not, the function counted as random: `"all"` refused it, and `"auto"` checked none of it.

## Options

| Option | Verdict |
|---|---|
| Excuse elements on which two runs in the script disagree | Not built. Rubbish often repeats: the refusals under `"auto"` had a steady 0.0 in the script. And `"all"` would pass random numbers |
| Excuse whatever changes when new memory is filled differently | Not built. It would pass `out = np.empty(n); out += x`, which may be right by luck in a script and wrong on a worker |
| An allocator for NumPy, by `ctypes` | Not built. It misses Numba's and C's memory, and Ctrl-C in its callback would return no valid pointer |
| **Excuse only an element that is exactly the filling, for two fillings** | Chosen. glibc's `M_PERTURB` fills |

Such an element is whatever the memory held, in plain NumPy too, so no value is wrong. Every other element is judged as before: a hidden setting is refused,
and so are random numbers under `"all"`. The two calls are made only after a block has differed, and cost 20 ms besides.

Refusals of the drought factor, of six calls each, half of them in `float32`:

| Days, and grid | Before | Filling alone | With small caches emptied | With them filled |
|---|---|---|---|---|
| 40, 2 by 1: `"auto"` | 3 | 4 | 1 | 0 |
| The same: `"all"` | 6 | 4 | 0 | 0 |
| 1,095, 3 by 4: `"all"` | 6 | 0 | 0 | 0 |

Blocks under 1 KiB come from NumPy's cache or glibc's, unfilled. Emptying both was not enough, probably as glibc's refills itself. So NumPy's is stocked with filled blocks.

## What is left

- These are missed, and judged as before: rubbish that the function computes with, and a result under 1 KiB in memory that the same call has freed.
- The filling is for the whole process. During the two calls, other threads' new memory is touched too, which changes no defined value.
- The checksums of a result that is not stored whole still cover such elements.
