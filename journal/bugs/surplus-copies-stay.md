# One slow reboot takes a store's free room for good

Kind: promise. State: open.

Found by a model tester who wrote none of the library. No fix has been tried yet.

A machine that is off for longer than `--repair-after` has its files copied, and then comes back with its own. The third copies stay until their names are saved over or removed.
Three disks that were 55, 76 and 71% full stayed at 96, 96 and 71%, and a save that had fitted was refused.

`repair.inspect` removes only damaged copies. A removal of sound ones must have every holder answering and read as sound, keep the homes and two racks, and be safe against two repairs at once. So it needs the model checker first.

`room_comes_back_after_a_machine_has_been_off`, in `tests/io/store/cases_surplus_copies.py`.
