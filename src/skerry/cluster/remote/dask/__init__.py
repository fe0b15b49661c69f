"""An allocation that is some of the cores of a Dask client's workers. Each worker is one machine.

`launcher` runs the holder as a thread of the driver, since only the user's own `Client` has the
site's certificates and proxies. `booking` is what that thread keeps, `choosing` says which workers
to ask, and `task` is what runs on each of them.
"""
