# Work that was kept aside

`8da5fa46` is reachable from main. It is the sum of earlier work that CI refused: bug fixes, speed work and features.
Its bug fixes were taken first. Its note told of a third wrong answer, and the only one whose details survive is the interrupted opening of a virtual dataset.

## Its speed work

This was ported onto the successors of 12385896 piece by piece, since the two had drifted too far apart for a merge.
The entries below came with it. **Their figures are those of the commits that they name, unless they say otherwise.**

| Ported | Entry |
|---|---|
| Longer pieces and records in a save, and fewer streams in a load | [Why a save leaves half of the cores idle](idle-cores-in-a-save.md) |
| A loop's spare pages are kept | [Fresh pages and slow processors](fresh-pages-and-slow-processors.md) |
| Reserves, borrowed cores, kept copies and quicker repair | [Cutting a successor's fixed costs](quicker-successors.md) |
| Copies, tiles and sorts | [Everyday operations again](copies-tiles-and-sorts.md) |
| Reads of chunks | [One path for chunks](one-path-for-chunks.md#what-lay-around-the-codec) |

| Not ported | Why |
|---|---|
| Fetching a remote group's coordinates together | Those requests would pass by the newer time limit |
| Starting each chunk's write-back early | It never showed a gain beyond the noise |
| Its splits of large files, such as `worker/spill.py` | They change no behaviour, and other branches had those files open |
| Its other changes to audits, cancellation and arrays that nobody asked for | They are not speed work, and were not reviewed |

## What the port gained

These compare 12385896 with 6a9ee3b5, which has the first two rows of the port and the fixes of that time. Each ran three times in turn, on an idle computer. The changes were timed only together.

| Seconds | 12385896 | 6a9ee3b5 |
|---|---|---|
| The main job at `medium`, on 4x8, with seed 4107. The checksums were equal | 5.47, 6.14, 5.86 | 5.21, 5.94, 5.56 |
| 16x50x1080x720 on two stand-in machines of one worker. The answers were not checked | 32.1, 21.0, 28.5 | 17.2, 18.5, 17.9 |
| Its load | 2.09, 2.14, 2.15 | 1.79, 1.82, 1.96 |
| Its `run` | 9.69, 10.04, 10.17 | 9.54, 9.80, 9.47 |
| Its save | 19.6, 8.1, 15.5 | 5.2, 6.1, 5.8 |

On one machine the ranges overlap, so no gain is shown. The save of large shards is the only clear one.
With the whole port, at 13d075db, `medium` with seed 5211 took 5.14, 5.21 and 5.26 s, against 6.13, 5.11 and 5.12 in turn. Every answer was checked. That shows no gain either.

## Other attempts

A fix that let a queue outlive its head was undone: with a holder that spoke nonsense, it waited for ever.

`0d0fea15` is reachable too. It is the attempt at [a held-up save](bugs/held-save-with-its-clock-ahead.md) that made entries too large. It has since been taken in, with smaller ones.
