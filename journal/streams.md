# Several TCP streams to a neighbour

**It was built (commit 3d4e9828, with its benchmark and tests), gained nothing clear on real machines, and was taken out.**

**Problem.** On 16 two-core machines, bare TCP gave the median machine 66 MB/s from one peer on one stream, and 113 on four. A halo goes to only four peers, so it cannot spread itself as a save does.

## Who decides, and for which peers

| Option | Against it |
|---|---|
| The sender opens streams when its socket is full, and says so in a record | Not built. It needs new messages, and a second way of calling and of noticing a cut |
| Every peer that has been sent much | A few transpositions on 512 workers would leave each with 2,000 links |
| **Only neighbours on the mesh, after 8 MiB. Both ends cut a message alike, from the sizes before it** | Built. A shift by more than a shard gains nothing |

Each stream is an ordinary link with its own key, so calls, deadlines and cuts needed no new code. A worker has at most six more links for each axis.
A part has at least 128 KiB, so a slab of 300 KiB goes on two streams.

One trap was seen on paper. A message of 384 KiB in three parts, received as 256 KiB in two, would agree on both streams. So a record's header counts the bytes that are left of the *whole* message.

## Figures

`benchmarks/streams.py`: four stand-in machines on four cores of a busy computer, each with two neighbours. The slowest rank's MB/s, in three runs taken in turns.

| Message | Streams | Each paced at 45 MB/s | Loopback | Processor seconds a GB on loopback |
|---|---|---|---|---|
| 300 KiB | 1 | 90, 90, 90 | 1100, 1102, 1011 | 0.84-0.92 |
| | Up to 4 | 180, 180, 178 | 954, 1050, 870 | 0.87-0.99 |
| 700 KiB | 1 | 90, 90, 90 | 1306, 1267, 1022 | 0.69-0.85 |
| | 4 | 359, 361, 361 | 1237, 1026, 812 | 0.73-1.01 |
| 8 MiB | 1 | 87, 90, 90 | 942, 958, 894 | 0.77-0.99 |
| | 4 | 323, 337, 337 | 1053, 959, 1007 | 0.81-0.99 |

Pacing flatters it, as nothing else is then a limit. The real machines received 175 MB/s from four peers and 244 from fifteen, where their processors ran out, so 1.4 times was the most to expect for a halo there.

On loopback, the table's small messages were slower on four streams in all six pairs. But one stream always went first there. In 30 shorter pairs, with the order swapped each time, the median
ratio of rates was 0.92 at 300 KiB (0.99 in a second sitting), 1.07 at 700 KiB and 1.02 at 8 MiB. So the cost on fast links is at most 8%, and within the noise.

*Wrong guess:* that the extra records were a cost. With no more parts than records (commit 81c77803), 700 KiB was no faster on loopback, and fell from 360 to 270 MB/s on paced streams.

## On 16 two-core machines

The same benchmark on 4x4, with messages of 700 KiB, in three turns. The hosts were noisy, and one machine was twice as slow as the rest.

| Streams | The slowest rank's MB/s | Processor seconds a GB |
|---|---|---|
| 1 | 72, 61, 112 | 1.9 |
| 2 | 115, 120, 81 | 2.0 |
| 4 | 72, 71, 136 | 2.1 |

Minutes earlier, bare TCP gave the slowest, median and fastest machine 74, 117 and 248 MB/s from one peer, 97, 185 and 309 on four streams, and 169, 305 and 355 from eight peers.

*Wrong guess:* that what pays on bare sockets would pay here. Each count won or lost by the turn. Four neighbours are already four flows, and ranks that trade in step probably go at the slowest machine's pace, whatever the paths.
Two streams had the best median, but three such runs cannot show that. The halo was by then hidden behind the arithmetic, so a faster one would not have shortened the job, while each stream costs links and a little processor.
Try it again if a job waits for its neighbours on a network that caps each flow well below the machine's rate.
