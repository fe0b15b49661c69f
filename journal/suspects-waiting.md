# Suspects on hangs, signals, recovery and clusters

| Suspect | Verdict | Evidence |
|---|---|---|
| A function that raises `asyncio.CancelledError`, or any other `BaseException` | Real, fixed earlier | [Its entry](bugs/function-ends-the-mesh.md) |
| The last loop of a replay lets signals in | Real, fixed earlier | It is within `held_back`, and `cases_sweeps.py` signals a recovery throughout |
| `_discard` and `has_room` do not look for a failure | Real, fixed | `_discard` had been mended. `test_asking_a_silent_store_for_room_does_not_hide_a_dead_worker` |
| A full pipe makes a worker that prints count as lost | Real, fixed | [Its entry](bugs/unread-output-ends-the-mesh.md) |
| A firewall that rejects is blamed on nobody | Real, fixed | [Its entry](bugs/wrong-machine-left-out.md) |
| `Handle._mimic` is called without the lock | Real, fixed | [Its entry](bugs/flags-of-a-lone-view.md) |
| "No port is free", after a node died | Not seen again | Any failure to listen, as on an address that had gone, was reported in those words. It now says what it was: `test_an_address_that_has_gone_is_not_reported_as_a_lack_of_ports` |
| A recovery on Ray waited 86 s | Not reproduced | With a node killed 12 s before, and with a spare node paused as well, recovery took 7 and 9 s. A holder does wait up to 90 s to remove a group that Ray is placing, which would fit |
| Under MPI, a cut from a rank that waits for a disk | Real, fixed earlier | The agent gives such a rank a turn every second. `test_a_cut_that_only_mpi_sees_from_a_rank_that_runs_no_python` has one that uses no processor; no real disk was made to wait |
| `Scratch.__del__` raises | Real, fixed earlier | The class has a default |
| A recovery is refused for a user's `OSError` | Real, fixed earlier | [Its entry](bugs/oserror-blocked-recovery.md) |
| An error stays after `x[...] = 3` | Real, fixed earlier | [Its entry](bugs/error-outlives-its-elements.md) |
| Signals to stale process numbers | Not real in `cluster/`, by reading | Agents and helpers signal only children that they have not reaped, whose numbers cannot be reused |
| A driver that Slurm really requeues | Not real | `a_requeued_driver_carries_on`, in tests/cluster/test_slurm.py |
