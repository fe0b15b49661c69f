# A reading of the joining of stores, and attacks from second accounts

Read: `io/store` (joining, seals, `_enrol`, names set aside, the scrub's clock), `node/reminder.py`, the resending in `net/rpc.py`, `driver/recovery/cleanup.py`
and reused checkpoint names. For what a colleague can do, also `io/formats/{exchanging,discretion,leases,errands}.py` and `driver/look_files.py`.

## What broke

- [A join lost a running save, and a second join brought back removed names](../bugs/join-lost-a-running-save.md).
- [A write and a look deleted a closed folder that a colleague had swapped in](../bugs/swapped-folder-is-deleted.md).
- [Links in a member leaked a closed store's attributes](../bugs/planted-group-reads-private-attributes.md).
- Whoever could only read a store read all its chunks after every pass, once the daily reading was due.
- A folder in the reminder's place cost a blank disk's server a descriptor at each request.
- Left for [the next reading](store-again.md): [a folder that another made first](../bugs/store-folder-made-by-another.md), and [huge records](../bugs/huge-records-slow-repair.md).

## What held

- Real nodes, one of them of 212931b. It served its disk, held a join up without harm, and was joined once upgraded, under an open mesh that had a pin.
- 96 random joins of two or three stores, on up to 11 disks in one process, with clocks two minutes out, joins cut short, disks away, and removals, saves and
  repairs in between. Every request was carried out twice, as a resent one may be. Exactly the saves that should be left were, and each loaded.
- With a clock two minutes behind, the later save loses the name. It is kept, and survives repair, a later save and the name's removal.
- Another account's file, link or pipe in the reminder's place. No recipe in the documents founds a new cluster that it would stop.
- Ten kinds of write, in both versions of Zarr and six mixes of umask and shared folder, left the consolidated metadata true.
- By reading alone: reused checkpoint names, the clean-up, leases and `errands.probe`.

No way was found to bear [a long cut on an older kernel](../bugs/short-cut-on-an-older-kernel.md).

## The changed tests

`model.py` and `test_protocol_model.py` judge the earlier scenarios as before, and add joins; those have no removals and no clocks, which is why they missed the above.
`test_crashes.py` and `test_risks.py` only gain tests. `PowerCuts` now tells a file from a folder that has its inode, and keeps no more than it did. All those are as strict as before.
`Cluster.stop` had come to skip its case if a process lingered, and now fails it.
