# One slow machine in a save

**Problem.** [At 3 TB](time-at-three-terabytes.md) the median machine had sent its second copies after 30 s, and the last after 55. That was bb67c6d8, which had no [balancing](bytes-of-a-save.md).
Does the newer code still let a starved machine hold up the others? And on 64 machines `sk.save` returned 7 s after the last rank had written. Where do those go?

## What was run

`benchmarks/micro/uneven_links.py --rows 64`, with nine machines at 2.5 MB/s, so that the links' floor is 21.8 s. Two copies of it ran side by side on three cores of a shared computer, and each made several saves in a row.
A process's first save is slower, as the cores are full for its first seconds. "Before" has the balancing, and "now" has the changes below and [the roll call](lost-racks.md).

| Seconds | bb67c6d8 | Before | Now | Now, with streams 8 to 16 begun a second apart |
|---|---|---|---|---|
| Even links | | 25.7, 24.9, 26.5 | 25.9, 27.3, 25.9 | |
| One link at 0.75 MB/s, whose own sending needs 36.4 s | 119.4 with the cores overfull. Run alone, it raised for want of answers | First saves: 55.2, 59.7, 56.1, 54.2, 53.5. A second: 59.4 | 56.6, 46.9, 50.2 and 59.4, 41.2, 43.9 | 57.3, 49.3, 46.9 |
| The second copies that it was sent, of 32 planned | | 6 to 13 | 0 to 13 | 4 to 10 |
| One machine stopped for 0.75 s of each second | 34.5, 33.7, 34.4 | 33.8, 33.9, 32.7 | 33.5, 33.0, 33.8 | |

## What it says

- **The balancing already does what was wanted, and was left alone.** The slow machine is sent a sixth to a third of its share on average, and the others' disks stay within a fifth of their mean. The slow one then ends the save by its own sending.
- **Beginning files later gained nothing.** I had guessed that the slow machine's copies were chosen before anything was known.
- **A machine that is stopped costs the same in every version,** however many copies it is sent. Its own bytes must leave it, and only replacing it sooner would help.
- **The slow machine took healthy disks for silent.** [That bug](bugs/slow-link-passed-for-silent-disks.md) is fixed. With the roll call and without that fix, four of five runs with the slow link lost an attempt or the mesh, one of them with no roll call at all.
  So did one with a stopped machine, while three copies of the benchmark overfilled the cores.
  bb67c6d8 failed in the same way. The code between the two met the same time-outs, but lost no attempt in six saves, and I did not find why it fared better. With the fix, none of six lost one.
- **Later saves of one process move more files round their homes,** in old code and new: about 10, 25 and 60 of 288 on even links. That cost no time here, and was not explained.

## After the last rank

A worker that went round a disk knew no racks. If it chose one in its own rack, the driver had a third copy made after all the workers had finished.
Workers are now told the racks, and choose a second rack first, then the group, and then a rack that they have not tried. A successor also passes over a home in its own rack. No format or request has changed.

Whether that was the 7 s is **not known.** Here the driver's closing steps took 0.2 s at most, with no racks. An earlier sitting lost 4.3 s to one disk's sync.
So the `skerry` logger now gives the seconds of each step at its debug level, with the numbers of files that were moved and that had to be copied. [On 486 machines](long-tail.md) those steps then took 1 to 1.3 s.
