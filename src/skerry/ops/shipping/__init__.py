"""Sending the user's code to workers, so that it computes what it would in the script, or raises.

The rule is that a function runs inside a *snapshot* of the driver's state, and no line is run again
to make that state. What cannot be sent is imported, under a guard, and compared.

The user's own modules are those that are not installed.

- `pickling` sends what the code names of them by value, with what its caches hold (`memos`).
  Its arrays still share memory if they are `views` of one another.
- `namespaces` gives each module a stand-in on the worker. What was not sent raises if it is used.
- `importing` sees every import of one of them, however it is asked for. It runs the module only if
  the driver has sent its `fingerprints`, and compares the outcome. `harmless` keeps that from
  changing files, by means of `rehearsals` and their `overlays`.

Installed packages are always imported, and are then given the driver's state.

- `reach` follows the function into their code, and `settings` describes the state that it meets,
  in whatever `holders` and `singletons`, and their `contents`. A worker makes its own `openings`,
  and checks them.
  Their own objects go by name (`residents`), and so do their
  `constants` if a worker has the same.
- `options` are those of well-known packages, which go with every function. So do the `patches`
  that have been made to them, and the backends of SciPy's `transforms`.
- `natives` notices what has been set in compiled code, which cannot be sent.
- `samples` show up what it has missed, by what the function returns.
- `surroundings` are the driver's folder, import path and environment. A colleague may have left
  modules in the `current_folder`.

`snapshots` put all of that in place for each call, and take it away afterwards.
"""
