# A function forgets what the script's caches, contexts and registries hold

Kind: wrong. State: fixed.

Found by a developer, in the course of fixing other bugs.

## How it showed

A function gave another answer than in the script if it used: a cached function whose settings had changed since; a context
variable or a thread's own data; a table keyed by `id`; an alias in an enumeration; a package's sentinel or options that were imported by name; a class
registered with `numbers`; a handler of NumPy's errors; a logger's level; a name added to NumPy; or the umask. Several were right at 212931b.

## Cause

Pickling drops the first few, and copies a package's own objects. The rest were lost when workers stopped running modules.

## Fix

Each is now sent. See `memos.py`, `residents.py` and `options.py` in `ops/shipping`. A cache is sent up to 1 MiB, and a worker computes
the rest again, and [whatever sets something up](set-up-on-first-use.md).

## Cost

A function's pickle grows by what its caches hold.

## Tests

`tests/api/test_hidden_state.py`.
