# Closing a mesh while Python finalizes hangs

Kind: hang. State: open.

Found by a model tester who wrote none of the library. 444eece has it too.

## How it shows, and why

A script's unfinished generator has a `with sk.Mesh(store=...)`. Python closes it after `atexit` has closed the mesh. `_close_store` in driver/mesh.py then starts a thread, which on Python 3.11 never begins.

No fix has been tried. It should be enough to skip that under `sys.is_finalizing()`.

## Still failing

`script_ends_though_an_unfinished_generator_holds_its_mesh`, in `tests/driver/recovery/cases_closing_at_exit.py`.
