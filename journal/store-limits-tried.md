# Three losses that stay as limits, and old suspects

## A second machine that is lost before the repair

Six servers had 20 saves. The two that shared most files were stopped, one after the other. Each figure is from one run, on a shared machine.

| `--repair-after` | Saves lost, with 30 s between the two | With 5 s | Files, after five machines had each been off for 20 s |
|---|---|---|---|
| 60 s, the default | 7 | Not run | 80, as before |
| 10 s | 0 | 6 | 120 |

So a shorter wait narrows the window and cannot close it. It also costs half as much room again after a round of short outages, since [surplus copies stay](bugs/surplus-copies-stay.md), and a full store refuses saves.
The default stays until those are removed. `copies=3` outlives any two machines.

## A disk that has been off since its store moved

Disks a and b are copied to new folders, and the old folders are still served. Disk c was off throughout.

- If c meets the old a and b, the three hold exactly what they would if no copy had been made and c had only been off. They must go on then.
- If c meets the new ones, the three hold exactly what they would if the old folders had been deleted. They must go on then too.

No rule that reads the disks can refuse either, whatever marks they carry. Only a step that seals the old folders could, and a move is made with `cp`.

## A job that begins its store at every run

Under a mount that is missing, not in `/etc/fstab` and not noted at home, `sk.init_store` sees what it sees in a new folder. So it cannot refuse the one and begin the other.

A reviewer proposed that it raise where there is a store, so that nobody leaves it in a job. That was weighed, and not built. It would stop every such job at its second run, against the documents of the last release, and the call under the missing mount would still succeed.
The same review found [a real loss beside it](bugs/store-left-aside.md), which is fixed.

## Suspects

| Suspect | Verdict |
|---|---|
| A repair makes a removed version's folders again | Real, and harmless. They have no record, so nothing comes back, and the next pass clears them. `test_folders_that_a_repair_makes_for_a_removed_version_bring_nothing_back` steers it |
| A record is rewritten after its save has returned | Harmless, by reading. A draft is synced and then renamed, and both texts have the save. `test_a_power_cut_at_any_moment_of_a_repair` cuts before each sync of a repair |
| A refill of many names | An emptied disk was refilled with 1,101 names, and killed once before it had any and once at 611. It was whole after 186 s, on overloaded cores. With another machine off, every name then loaded rightly. Why it had no record after the first 120 s was not looked into |
| A disk that was given no files | [A cause with the same signs](bugs/late-disk-given-no-files.md) is fixed |
| A restored `.node` is not locked | No harm was found, by reading. A second server on that folder is refused for its name or its records |
| `one_disk_that_a_move_of_two_left_behind_is_refused` failed once in 960 runs | **Not explained.** Reading found no order of starts that loses the save. Runs that share a network can take one another's port while their servers are stopped, which would be about that rare, but that is a guess |
| Eight names that were not whole; one failed case of power cuts | Nothing new. See [the earlier attempts](suspects-store.md) |
