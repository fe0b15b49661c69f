# Passing many silent disks with few buffers

**Problem.** [A lost rack stalled every reader](bugs/lost-rack-stalls-a-read.md), since requests to dead disks held all the hedges. But that bound is also what keeps healthy, busy disks from setting off a storm of hedges.

## The options

Only the first and the last were run.

| Option | Verdict |
|---|---|
| No bound | The tester's read took 1 s, twice. But nothing then limits buffers or hedges |
| Cut off the oldest request that was left behind | When all disks slow down, the slow answers are what raise the yardstick. Cutting them off would keep every request overdue |
| A shorter time limit | A new connection to a busy server can take seconds, and an only copy would be given up |
| Only tell successors what is lost | The driver knows nothing of disks outside its mesh, or of later losses. It is done as well, as it saves the roll call |
| **A roll call** | Chosen |

## The rule

The kernel says when a socket last had data or an acknowledgement. When a request has had neither for half of its time, and at least 0.6 s, its chunk's 17 best disks are each asked for their seat, which needs no buffer.
A disk is *silent* if another has answered, and it has sent nothing on any socket for the other half, and for three times as long as that answer took besides.

A silent disk is asked last, has no slack, and holds up no search. All of one race's silent disks count as one hedge: writes share their piece, and a read now takes its buffer only when its answer begins.
Their requests are cut off once the race has ended, and never before, so an only copy still has its whole time limit. Any answer ends a silence.

## Measured

24 servers in four racks, two workers and 192 MiB, on three cores of a shared computer. One rack was stopped after the driver had chosen the disks. Three runs of the new code were followed by three of the old.

| Seconds | No fault, before | No fault, now | A lost rack, before | A lost rack, now |
|---|---|---|---|---|
| The read | 0.8 | 0.9 | 8.9, 9.0, 9.1 | 3.1, 3.4, 3.1 |
| The workers' writes | 1.0 | 1.3 | 10.2, 9.9, 10.1 | 2.8, 3.1, 3.0 |
| The driver's part after those | 0.1 | 0.1 | 8.5, 16.6, 8.4 | 8.1, 8.2, 8.2 |

The columns with no fault are single runs. A roll call costs about 1.3 s, and covers one group. These six dead disks lay in two groups, which is probably why the read lost two of them.
On nine machines with full links, [saves took as long as before and moved as many files](slow-machines-in-a-save.md). In one that was traced by itself, with one link at a third of the others, nobody called the roll.

## A mistake

At first any answer from another disk made the rest silent once their time was up. Behind a full link of one's own, the first late answer would then have condemned all the others. So the time now grows with that of the quickest answer.

## What is left

- The driver still waits 8 s, once, for a disk that fell silent during a save, when it syncs the folders.
- A long save gives each disk 5 s of slack, so there a stream loses that much to a dead disk, while the others go on.
- If two silent disks of one read wake at once, that read briefly has one buffer more than was planned.
- On separate machines it has run twice: [with four of 64 destroyed, and with a rack of eight among 486](long-tail.md). After the second, the mesh was back in 52 s, and `skerry store ls` answered in 3.6 s.
