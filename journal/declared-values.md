# Comparing a declared module's values

> This was built in 334fafce and 31b804b4, and **taken out again.** [A model tester](readings/testing-checks-of-functions.md) had 3 of 14 real packages and 12 of 21 made-up lab modules refused after ordinary use,
> and a nested list made each call take 13 s. It also chose what to compare by the names in bytecode.

## The problem

Workers import a declared module afresh. A script that had set `tides.DATUM = 1`, with no `setup=`, got one line of 4,000 wrong in silence, since the audit took other lines.
But a module also differs between two processes for good reasons: it notes its process and the time, counts its calls, and fills caches.

## The options

| Option | Why it was or was not chosen |
|---|---|
| Send the script's values | [It overrode what `setup=` had set](bugs/insides-of-a-listed-package.md). It would also send a flag that says that a library in C is ready, or a descriptor's number |
| Run each block twice, once with the script's values | It would refuse least. But it has the same danger, and any counter would double the job's time. Not built |
| Audit every block if any value differs | It is exact, but a module that notes the time would have the script compute a whole archive. Not built |
| Import the module again beside the script, to learn what the script has changed | It would run the module's side effects at a read, perhaps after results have been written. Not built |
| Compare, and always refuse | Built first. It refused six of the 300 or so packages' states in `tests/shipping/states_of_packages.py`, on one worker: descriptors, scratch folders, and objects in the order of a set |
| Compare, audit a small job whole, and refuse a large one | Chosen |

## The design

A call follows the names in its function's code through the declared packages, and takes a digest of each value that it meets: globals and classes' attributes, and three levels of the tables and objects in them.
Names only choose what is compared, so a miss is left to the audit, as all of it was before. Each worker notes the modules' values as it imports them, and after each `setup`. It reports a value that differs from the script's, unless:

- functions have changed it on that worker, as they do a counter or a cache;
- the script has the value of a fresh import, so that only a `setup` has changed it.

A value on which the workers that ran the function all agree may still be harmless. So a worker that has a difference keeps all its blocks, up to 16 MiB, and the script computes them all again, up to 512 MiB and 20 s.
The result is refused unless that was all of them, they agree, and the script still has the value of the call. `audit=0` turns the comparison off.

## Wrong guesses

Twenty-five real packages were compared as if they were declared and not listed, each after a small job in the script. Most had no difference at any stage. These did:

| The guess | What refuted it | What is done now |
|---|---|---|
| Whatever describes a process differs among the workers too | Two workers imported a module within 10 ms of each other, and their rounded times agreed. One point may be read by one worker. Numba had 197 addresses | Numbers from a billion up are not compared, nor the worker's own process id |
| Text is the same in every process | xclim had 803 differences, pandas 185, Matplotlib 44 and xarray 7. They were help and lists in the order of a set, and locks' tokens | Only words and paths are compared, and a list of strings has no order |
| What only the script has was added by the script | NetworkX adds a global for each function that is called, which made 43. Matplotlib had 6 entries from a module that only the script had imported | An addition counts only in a public global's own table |

In the end none of the 25 had a difference.

## What it costs

Single runs on a shared machine. A function that uses no declared package pays nothing.

| The declared package | Each call, in the script | Sent with it | Once on each worker |
|---|---|---|---|
| gsw, xgcm, MetPy, rioxarray | 1 to 4 ms | Up to 2 kB | 2 to 12 ms |
| xclim | 48 ms | 26 kB | 27 ms |
| SciPy, Numba, pandas, Matplotlib | 210 to 280 ms | 100 to 680 kB | 60 to 240 ms |

Those are in fact listed, but for rioxarray, and a listed package is never compared. A large job is needlessly refused if its code names a harmless value on which the workers agree and the script differs, such as a count of cores or a descriptor's number. That takes `audit=0`, or a `setup` that sets it.

## What is still left to the audit

- State in C, in a closure or in a function's defaults, and a function that has been replaced.
- Arrays of over 1 MiB, tables of over 2,000 entries, free text, and a change from one number above a billion to another.
- A removed entry, a new global, and a new entry in a private table.
- A value that the function itself changes on the workers.
