"""Sending the user's code to workers, so that it computes what it would in the script, or raises.

A worker has the function's pickle, the listed `packages` with their settings, and what the user has
declared by `Mesh(imports=, setup=)`. Anything else is refused.

The user's own modules are those that are not installed. Unless declared, they go by value.

- `pickling` sends what the code names of them, with what its caches hold (`memos`), and refuses a
  pickle that names an undeclared package. Arrays still share memory if they are `views` of one
  another, and packages' own objects keep their `identities`.
- `namespaces` gives each module a stand-in on the worker. What was not sent raises if it is used.
- Numba's functions are `compiled` again, once their `machine_code` is known to be up to date.

Listed and declared packages are imported.

- `importing` sees each import on a worker, and refuses the undeclared ones.
- `options` captures the settings in the `option_table` at the call. The `patches` that have been
  made to listed packages go too, and so do the backends of SciPy's `transforms`.
- `surroundings` are the driver's folder, import path and environment. A colleague may have left
  modules in the `current_folder`.

`snapshots` put all of that in place for each call, and take it away afterwards.
"""
