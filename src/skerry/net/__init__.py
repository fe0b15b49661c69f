"""Everything that passes between processes.

There are two kinds of link. *Control and disk links* carry typed messages, encrypted:

    wire          the one message format
    values        what a worker may reply with: arrays, records and exceptions, without pickle
    tls           credentials, and the TLS handshake
    records       the sealed bytes that follow it
    channel       messages over a socket
    rpc           calls and answers over channels
    rooms         reused memory for large buffers

*Links between workers* carry array bytes:

    transport     the interface, which `sockets` (with `link`) and `mpi` both keep
    seal          checks, and may encrypt, all that goes to another machine

Both kinds are made by `connections`. Every deadline is kept by `watchdog`, and `threads` makes the
calls that may never return.
"""
