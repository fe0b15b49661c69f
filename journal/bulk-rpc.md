# Large buffers on the one RPC

**Problem.** A save cost 11 processor seconds a GB, and a profile gave 14% of that to TLS and 13% to copying. Python's `ssl` takes one record of 16 KiB for
each call, through a memory buffer at each end, and `Channel` then copied the bytes twice more. A server also gave each request fresh, unaligned memory, which direct I/O cannot use.

## Options

| Option | Verdict |
|---|---|
| Keep TLS, and read its records into the caller's buffer | Not built. It leaves a Python call for each 16 KiB, and OpenSSL's two buffers |
| Kernel TLS | Python 3.11 cannot turn it on |
| TLS for messages, and sealed records for the buffers after them | Not built. Two framings would share one socket, and a read of the first would swallow the start of the second |
| The workers' challenge in the place of TLS | A disk's server must learn a person's name, which a shared secret cannot prove |
| **TLS for the handshake. Its one message is a new key, and all else goes in the workers' sealed records** | Built. One cipher path serves every link, and a link keeps no OpenSSL state |

The key is random and travels under TLS's own, so a recording is as safe from a stolen secret as it was. A record's length has a checksum, so a damaged one is not waited for.
The price is a new greeting: this release and earlier ones refuse each other at the handshake. That was tried both ways with a real disk's server, and each names the cause.

A record is sealed from the sender's memory into a reused *room*, and opened from one into the receiver's. The cipher releases the GIL: three threads took 1.4 times one thread's time for three times its work.

**When may a room be reused?** "When the handler returns" is wrong, as a server leaves behind a call on a stuck disk, which would later write another caller's bytes.
So a room goes back when its last view dies. `weakref.finalize` would run Python for each record in the analyst's main thread, where it could swallow a Ctrl-C. The callback is therefore a deque's `append`.

## Figures

`benchmarks/micro/bulk_rpc.py`, with calls of 4 MiB: processor seconds a GB, both ends together, on four cores of a busy computer. Each is the range of gets and puts.
The first two rows took turns, twice. The second was run three times more, and then the third three times.

| | One link, loopback | Eight links, each paced at 30 MB/s |
|---|---|---|
| TLS records | 1.79-2.01 | 3.4-5.4 |
| Sealed records and rooms | 0.78-1.29 | 1.33-2.02 |
| **And one wake-up for each record** (`SO_RCVLOWAT`) | 0.68-1.07 | 1.15-1.53 |
| Bare TCP, in blocking calls | 0.29-0.51 | 0.43-0.59 |
| The cipher alone, at both ends | 0.15 | 0.15 |

So the floor is about 0.5 to 0.7, and we are within 1.5 to 2 times of it. The last step's ranges overlap, so its gain is likely and not proved.
A profile of what is left has 52% in the kernel, more of it waking threads than copying, 25% in Python and 19% in the cipher. Blocking sockets would save wake-ups, but a blocked call cannot keep a silence deadline that excuses our own pauses.

## The floors were wrong too

`benchmarks/floors.py` sent to one peer and wrote through the page cache. On 16 two-core machines the slowest then received 30 to 40 MB/s, but 170 from eight peers,
and wrote 189 MB/s, but 1,039 directly. It now times one peer, four streams to one peer, and eight peers, each for a fixed time, and uses direct I/O.
