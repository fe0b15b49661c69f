"""A seeded simulator of failover. See README.md.

`Session`, the state machine, its `Coordinator`, `Relay`, `Agent`, `History` and `Spares` are
the library's own, and their messages are really encoded. Time, threads, sockets, pilots and workers
are simulated, and no array exists.
"""
