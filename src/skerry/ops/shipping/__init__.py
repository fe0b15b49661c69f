"""Sending the user's code to workers, so that it computes what it would in the script, or raises.

The rule is that a function runs inside a *snapshot* of the driver, and can reach nothing of the
user's but through that. The user's own modules are those that are not installed.

- `pickling` sends what the code names of those modules by value, so none of them is run again.
- `namespaces` gives each module a stand-in on the worker. What was not sent raises if it is used.
- `importing` sees every import of one of them, however it is asked for. It runs the module only if
  the driver has sent its `fingerprints`, keeps it `harmless` to files, and compares the outcome.
- `preambles` are the exception: the statements that set a package's options are run, with what
  `slicing` finds that they need.
- `surroundings` are the driver's folder, import path, environment and packages' options.
- `snapshots` put all of that in place for each call, and take it away afterwards.

Installed packages are always imported. Their `settings` are compared with the driver's.
"""
