# Reading the fixes to the salvage and to the search for added disks

These are e8451cac, 28dd8802 and 8f5ab5a5.

## What broke

- New with giving up the last roster: [a repair deleted the latest save](../bugs/salvage-trusts-too-few-records.md), which is mended unless every roster is lost, and [one fails if a disk answers late](../bugs/repair-misses-the-roster-it-cleared.md).
- Still refused: [a disk from between two salvages](../bugs/disk-from-between-two-salvages.md), and [a last roster that was being changed](../bugs/cut-short-change-stops-a-salvage.md).

## What held

- On five voters, and on six disks of which three vote, one voter missed a save and a removal, and two or more lost their rosters. One or two repairs ran beside the scrubber, and most were killed as the rosters changed.
  The old disk was often put back afterwards. In 32 rounds the next repair gave the latest save and kept the removal. Two more are not counted, as the library was edited under them.
- A cluster of five was repaired without two rosters, and then took back an old disk.
- Four scripts were saving as the rosters were lost and made again. Each raised, and its last save that had returned was loaded.
- With a server of 212931b or e7555b1, the repair is refused and the last roster stays. Both serve a salvaged store.
- A change of roster was cut short by calls to the disks, and eight sets of rosters were deleted. No load gave the old save.
- Saves and loads were right through aliases, and through lists that had a moved server's old address. Ctrl-C ended a save in time while a server was paused.

A disk from a copy of a store still brings the copy's removals with it, salvaged or not. So it does at e7555b1.

## The changed test

`test_a_salvage_brings_the_newest_record_to_a_disk_that_missed_it` is as strict about what it names. It compares both records on all three disks, and fails if the salvage installs no records, or only the old disk's.

But the earlier test was not wrong. Its store, with one name and one disk that missed the last save, was salvaged then and is refused now.
That is [a recorded cost](../bugs/salvage-cannot-tell-whose-disks.md) of keeping a stranger's saves, and another test checks the refusal and the way out.

## Leads

- The refusal tells the operator to copy an up-to-date disk's records, but not which disk that is.
- `drop_old_rosters` compares records and not chunks, so a disk with no vote never seems to add anything.
- A salvage chooses its voters anew, and may miss pins that only the earlier ones had.
- No person with credentials was tried.
