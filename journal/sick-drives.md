# Telling a sick drive from a sound one

## The problem

A disk counted because its server answered. Testers found four drives that answered and were of no use: one with
[a bad sector in a folder](bugs/unlistable-disk-excused-for-ever.md), one that [Linux had shut down](bugs/dead-further-drive-counted-as-sound.md),
one that was [read-only](bugs/read-only-drive-blocked-a-repair.md), and one that was [frozen](bugs/frozen-disk-keeps-its-vote.md). After the first two, the next lost machine took saves.

## The rule

A copy counts only while its drive has lately shown that it can be listed and read, and a disk votes only while its writes end.

Each server keeps a `Condition` for each drive. It learns from the real requests, and from a check of its own: a listing and one uncached page of a random chunk every 2 s, and a
small synced write, which is read back, every 10 s or after a failure. A listing gives -1 as the size of a copy that does not count. So repair does not count that copy, and can still use it as a source. It deletes it only to replace a large file with a sound one on another drive of the same disk.

## The options

All but the chosen ones were weighed and not built.

| Question | Options | Chosen, and why |
|---|---|---|
| What stops counting? | The disk; the drive; the file | The file or folder, and the drive from 16 of them on. To drop the disk would leave three machines with no place for a copy after one loss. To drop a drive for one bad sector would copy terabytes, and stop every save in a store of two machines |
| Who finds out? | The repair, by reading; each server | The server. It knows which drive a file is on, and its verdict outlasts a change of the repairing machine |
| A disk whose writes hang | Keep it stuck, and so absent; let it answer, and say that it is unfit | The second. A stuck disk refuses reads too, so its copies could not be sources, and one hung drive would take the sound ones with it |
| When is a call hung? | After 15 s; after `--repair-after` | After `--repair-after`, and at least 20 s. Until then it is a pause, as before, for which a save on two machines waits |
| Who takes an unfit disk's vote? | Any save; the repair | The repair. A change of the voters needs more disks than a save does, so a save that tried one could be refused where it now succeeds. No save gives such a disk a vote |
| How often is a write tried? | At each check; every 10 s | Every 10 s. An idle store must find a frozen voter before the next loss, but a sync every 2 s on every drive is a load of its own |

## What was tried

Four servers had 16 saves and `--repair-after=2`. One drive was made sick, a save was made, another machine was lost, and then every save was loaded and one more was made. The first drive was that of the server which repairs.
Errors and hangs were put into the server's calls by a preloaded library. The figures are the seconds until every copy had been made again, or the vote had gone, on a shared machine. All but the last row are from before a failing drive was given time to recover.

| The drive | First | Further |
|---|---|---|
| Gives EIO on lists of `versions`, or on every list | 2, 3 | 2, 1 |
| Gives EIO on reads of chunks, or on every read | 3, 1 | 3, 4 |
| Gives EIO on writes, or on syncs | 9, 9 | Nothing to do |
| Hangs on reads, on lists, on writes, or on all | 26, 19, 29, 20 | 24, 19, 29, 19 |
| Is unmounted, has vanished, or is another account's | 1, 1, 1 | 2, 1, 2 |
| Is read-only | 15 | Nothing to do |

No save was lost, and nothing was deleted from a sick drive. One run failed: a first drive that could list nothing kept its vote, since it could still write, and the next loss stopped saves.
So a disk is now unfit too while it cannot list its records. The case for that showed a second mistake: repair sent copies to that disk's sound drive, and could never count them. A disk that has not listed an array is now given none of it.

At first a disk lost its vote as soon as one check had failed, and was refused files until one had passed. An old case, in which two disks are read-only for a moment and the third then stops, showed that this could leave
the votes with a disk that was away. A failing drive now has `--repair-after` to recover, keeps its vote while another voter is only restarting, and is tried if its disk has no other.

## What it costs

These are microseconds of processor time for one request to a disk in memory. Each is the median of three runs, old and new in turn, on a shared machine whose runs differed by up to a half.

| Request | One drive, before | After | Four drives, before | After |
|---|---|---|---|---|
| Write 4 KiB | 257 | 297 | 2,894 | 3,772 |
| Read 4 KiB | 375 | 395 | 771 | 759 |
| Write 4 MiB | 2,740 | 2,979 | 5,807 | 6,087 |
| Read 4 MiB | 713 | 768 | 850 | 1,083 |

The checks take a thousandth of a core for each drive.

A drive that cannot read 16 files takes no more, so a store of two machines with one drive each then refuses saves until it is replaced. Drives no longer spin down.

## What is left

- Stand-in disks are not checked, since they have no further drives and no excuses.
- A drive that returns wrong bytes with no error, or fails on only a few files that nobody reads, is found by the daily reading.
- While a hang is younger than `--repair-after`, requests that meet it make the whole disk count as stuck.
