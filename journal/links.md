# One format, TLS, one RPC and one watchdog, and a seal on array traffic

**Problem.** An audit of a94d961 swapped two 16-bit words in one packet, which TCP's checksum cannot
see. Between workers that gave wrong elements with no error, and on the way to a disk it gave a save
with one sound copy. It also ran code in another analyst's account, since the driver unpickled what
came up its links. Nothing was encrypted. And the code had six wire formats, five servers and nine
loops that each counted silence in their own way.

All timings are from one 32-core computer with a load of 20 to 50 from other work, over loopback.
Nothing here was measured on real machines.

## Messages

Every message is a named tuple, sent as its type's name and its fields in MessagePack, and checked
by msgspec against the types that the receiver expects. Named tuples were kept in place of msgspec's
own structs, so that no message had to change. Replies have no fixed type, so they are a tagged tree
of plain values, with a registry for records. Agents pass them on unread.

An unpickler with a list of allowed classes was not tried. Exceptions would have had to be on the
list, and their constructors are other people's code. So an exception is made by its built-in base's
`__new__`, and given its plain attributes. This also carries ones that pickle cannot rebuild.

The audit's script imports `skerry.cluster.channel.frame` inside its attack. That name is gone, so
**its `member_cannot_run_code_as_another` now passes without attacking**. The port in
`tests/cluster/test_lab.py` writes a soundly framed pickle to the same sockets, and requires that the
victim's mesh fails, so the bytes did arrive. TLS alone stops that. So it also has a worker forge five
replies that come through TLS: a pickle, a function or `Popen` as an exception's class, a module to
import, and an array of objects.

## TLS for control and disks, but not between workers

TLS has since been [kept for the handshake alone](bulk-rpc.md).

Python 3.11 has no pre-shared keys for TLS. So the secret seeds an Ed25519 authority, and each holder
issues itself a certificate. That needs no files, and gave the store its names for people.

| Processor time of both ends together | TLS, through `ssl` | Our challenge, and AES-GCM records |
|---|---|---|
| A handshake | 8.3 ms | 0.17 ms |
| Bytes | 0.8 GB/s | 6.9 GB/s encrypted; 13 GB/s with only a tag |

A full transposition links 512 workers in 130,816 pairs, which would be 18 minutes of processor for
TLS's handshakes. So workers keep the challenge, and `cryptography` seals their records.

For the check alone, on 256 KiB at one end: xxh3 51 GB/s, GCM's tag 27, CRC32C 22, zlib's CRC 4.4.
We had expected to need a checksum and a cipher. But the tag beats CRC32C, stops forgery too, and makes
`encrypt=` one branch. Records are sealed as the socket takes them, so a link holds one each way.
Under MPI a transfer goes in lots of about 512 KiB for each peer, for the same reason.

The first version used TLS even for the lone agent of a local mesh. Against a94d961, start-up went
from 152 to 212 ms, and an upload of 128 MiB from 412 to 497 ms. That agent now has a Unix socket, and
the kernel says who is at its other end.

## What it costs

`python benchmarks/encryption.py --size SIZE`: 2x4 workers, each a stand-in machine, so that every byte
is sealed. Medians, with the range. The last column was timed inside the workers, in one more run.

| Size | `encrypt` | Wall, s | Processor, s | Share spent sealing |
|---|---|---|---|---|
| small, 11 runs | False | 1.15 (1.10 to 1.42) | 5.78 (5.47 to 6.28) | 1.7% |
| | True | 1.18 (1.12 to 1.39) | 5.93 (5.75 to 6.54) | 2.0% |
| medium, 5 runs | False | 14.9 (11.2 to 19.5) | 96 (81 to 113) | 0.27% |
| | True | 13.0 (12.4 to 18.3) | 87 (86 to 111) | 0.47% |

At "medium" the noise hides the difference. All are under 5%, so encryption is the default.

`python benchmarks/links.py --machines N`, 4 workers, in ms, medians of four runs taken in turns:

| | a94d961, 1 machine | Now | a94d961, 2 machines | Now |
|---|---|---|---|---|
| Start and close | 165 | 212 | 204 | 273 |
| Round trip | 0.80 | 0.68 | 0.89 | 0.78 |
| Upload 128 MiB | 803 | 710 | 416 | 428 |
| Download 128 MiB | 560 | 535 | 390 | 467 |
| Transpose 128 MiB | 26.9 | 26.0 | 27.0 | 30.4 |
| Save 128 MiB, two copies | | | 277 | 370 |

The ranges of the round trips overlap, so they are no slower, and not shown to be faster.
The whole main job at "small" on 2x4, against the commit before, seven runs each: 2.07 s and 2.02 s on
one machine, but **2.17 s and 2.54 s on eight stand-ins**. There start-up took 0.13 s more, the load
0.17 s and the save 0.09 s. That is where TLS is imported, and disks are called. The driver still calls
every disk afresh for each operation, which will be felt with hundreds.

## The watchdog

`Watchdog` counts silence, and takes a gap of over two seconds between looks for its own pause. It
reads `watchdog.now`, which a test replaces. Deadlines of the control tree, the workers' links, the
RPC and MPI's launcher all use it.

A worker that does no work of its own now counts as busy while any process below it computes. The agent
lists processes only when some worker is in that state, and then once a tick.

## The last exception to the 30 s: MPI

A rank that waits pings the one that it waits for, and a Python thread used to answer. It could not
while one call held the GIL, nor did it wake while the rank used no processor. So a cut in the fabric
went unseen until that call ended. Options, of which only the last was built:

- A blocking MPI call lets go of the GIL, but spins on a whole core.
- One more MPI process on each machine, only to answer, would test the machine's link and not the rank's.
- A thread that runs no Python. It is 40 lines of LLVM's assembly, compiled once for each machine when MPI
  starts. The agent wakes it each tick while the rank is at work, as a thread that woke by the clock would
  now and then pass for work itself.

With the waking taken out, the new test was still waiting after 40 s. With it, at the default deadline, the error came
24.5 s after the cut from a rank that held the GIL, and 25.5 s from one that waited for a subprocess. A wait for
a disk takes the same path, and was not tested.
