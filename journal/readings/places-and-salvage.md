# Reading the fixes to the order of saves, to removals and to lost rosters

## What broke

- New with the place in line: [a refused save hid a missing record](../bugs/place-hid-a-missing-record.md), which is mended.
- New with the salvage: [a refused one held up the next](../bugs/refused-salvage-held-up-the-next.md), which is mended, and [it cannot tell whose disks it has](../bugs/salvage-cannot-tell-whose-disks.md).
- New with the search for added disks: [its waits add up to 32 s](../bugs/rounds-of-lists-add-up.md).
- Older: [a store that has lost only most of its rosters](../bugs/most-rosters-purged.md), and [two waiting saves that are both outranked](../bugs/outranked-saves-lose-their-order.md).

## What held

- Four scripts saved, removed and loaded one name, in a folder and on three `disks://` servers, while scripts and servers were killed and paused. Some scripts, and in one run the servers, were of 212931b or e7555b1.
  In five runs, with 2,715 calls and 171 faults, no save that had returned was lost, no removed one came back, and no save of this version beat one that began half a second later.
  Two shorter records, whose scripts had a mistake of their own, are not counted.
- A salvage gave the newest save, and kept a removal, when one disk had missed both. So it did after each of 18 salvages, some of them two at once, that were killed with their servers. It was refused while a disk was away or empty.
- Both earlier versions load from a salvaged store and save to it.
- With syncs of up to half a second, a first save and its place found the store together without error. That save took a tenth to two fifths longer.
- `save_that_began_a_moment_later_wins_though_the_earlier_one_waits` is as strict now that it is `measured`. Its body is unchanged, `make test` runs it, and it failed three times of three at e7555b1.

## Only read

The fixes to nameless accounts, missing home folders, silent DNS, `verify`, Slurm's batch script and prologue, MPI's `TMPDIR`, `uv` and Ray's groups, and the order in which disks are asked. Nothing was found there.

## Leads

- A removal's stamp no longer comes from the clock, so it now rests on one read. Try a disk that is out of date while another misses just that request.
  That was tried later, for each request of a removal in turn, and the name was always removed. The folders of chunks show the stamp too.
- A disk that was silent when asked for its list keeps that time in `Fleet._silences` though it answers again, so a second pause in the same call may not be waited for. [That is mended](../bugs/first-pause-used-up-the-second.md).
- A place that is still being taken after its save has returned could begin a store again that has just been deleted.
- No bucket was tried, and no person with credentials.
