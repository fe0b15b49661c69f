# A test of three late fixes

A model that wrote none of them tested de570617 with ba04c7ce, aecf703d and 2fc7e930. It found no loss and no wrong answer, and three refusals. Each fix's own test failed on the fix's parent.

## The refusals

- A disk that is restored after the whole store was [is refused](../bugs/disk-restored-after-its-store-is-refused.md) beside one that was off, once the third is lost. de570617 brought that in, as its entry foresaw.
- In a store of two machines, a save whose files have several pieces [was refused once](../bugs/large-file-did-not-go-round-a-bad-drive.md) if one of them failed its read-back. Before aecf703d such saves returned, and were at risk.
- After a recovery, a slice of a saved transpose of a deleted file [raises](../bugs/selection-of-a-saved-view-reads-the-file.md). bb67c6d8 does so too.

## What held

- **Copies.** Random histories were run in the protocol's model, which gives only leads. In 1,187 with a copy under the same paths, ba04c7ce let a copy's disk through 878 times and de570617 never, if the store had saved since the copy.
  Among about 850 with restores, a few that restore two disks are refused even with all three up. The code before both fixes refuses them too.
- **Unreadable drives.** On real servers nothing was lost when another machine went, with large files, with one drive, or after the server's restart. No unreadable copy counted in 80 saves over the same names. The new case passed 13 times of 13, and its set-up put at least two files on each drive in 150 rounds of 150.
- **The read-back's cost.** With one bad chunk, a save of 500 small arrays took 6.4 to 7.1 s, against 3.7 to 4.6 s without. One of 92 MiB took no longer. The machine was shared.
- **Fetches.** Of 83 random scripts of saved views, kills, cancellations and releases, 78 passed, with 586 checked reads and 104 kills. No fetch began within another. The other five raised that the deleted file had gone. Each had saved a plain view of that file, and the two that were tried on the fix's parent raised there too.

## The changed tests

| Test | Verdict |
|---|---|
| `test_it_may_make_that_on_another_worker[cached]` | As strict. The file is now made by a rename, and `logged` still makes one by opening it. It passed 22 times of 22 |
| `two_programs_that_fill_one_shard_both_keep_their_values` | As strict. It passes with zarr 3.5.0, and shows the old loss once `get_ranges` is handed on again |
| `test_temporary_files_go_where_the_script_has_chosen_if_a_worker_has_that` | As strict. It fails if workers ignore the script's folder |
| `folders_of_unusual_rights_take_saves_as_they_did` | As strict on groups, but narrower in one point. No real account now saves where it may not set the link. The old scene raises "is saved, and sk.load gives it", as documented, and `test_a_save_says_if_its_link_was_left_behind` covers that only by a mock |

## Leads

- Repair deletes a large unreadable file when it puts the new copy on the same disk's other drive. That was seen. If it was the drive's last bad file, the read-back should stop until a sample meets another, which was not shown.
- `Spread.append` removes another drive's copy of a file before the new one is read back. That was read, and not run.

Another model followed both up, and each led to a loss, now fixed: [the first](../bugs/drive-forgot-that-it-could-not-read.md) once the saves themselves were removed, and [the second](../bugs/copy-removed-before-its-successor-was-read-back.md) with two damaged copies.
