# Suspects: the store, the nodes and security

| Suspect | Verdict | Evidence |
|---|---|---|
| A commit over 16 MiB; 1,000 workers' links | Real, and fixed: the first is refused before it writes, and the second waits | [The bug](bugs/one-persons-limits-fail-a-large-save.md) |
| The two units share a secret | Real, and fixed earlier. Systemd has still never started them | [The bug](bugs/units-share-a-secret.md) |
| Races with a hard link, and between `mkdir` and `fchmod` | Real, and fixed earlier | [The bug](bugs/store-led-outside.md) |
| An `OSError` in `Membership.__init__` | Real, and fixed | [The bug](bugs/full-temporary-folder-ends-a-node.md) |
| The daily reading needs a day's uptime | Real, and fixed | [The bug](bugs/daily-reading-never-came.md) |
| A damaged record in a plain folder | Real. `rm --force` had been mended, and a save or a load now says to run it | `test_a_save_over_a_damaged_record_says_how_to_free_the_name` |
| `%20` in `file://` | Real, and fixed earlier | `test_a_folders_url_and_its_path_name_one_store` |
| Two saves set the link in the wrong order | Real, and fixed earlier | [The bug](bugs/link-to-an-old-version.md) |
| Each checkpoint leaves a record | Real, and fixed | [The bug](bugs/each-checkpoint-left-a-record.md) |
| 32 idle connections lock the live page | Real, and fixed earlier | [The bug](bugs/live-page-locked.md) |
| `retry_often` before Linux 6.15 | Real, and open | [The bug](bugs/short-cut-on-an-older-kernel.md) |
| A power cut during a repair | Not real: cut before each sync, with an emptied disk and with a lost one | `test_a_power_cut_at_any_moment_of_a_repair` |
| Two cases of power cuts failed beside other runs | The cases, and not the library. A mount namespace that another run makes keeps the dead file system alive, and the same image then mounts that again | Both passed alone, and both failed beside nothing but `unshare -m sleep 6` in a loop. `drive` in `cases_disks.py` mounts a copy |
| A disk that has gone back in time, while those that know better are away | Real, and beyond one lost machine. Nothing that answers can tell | [Saving](../docs/saving.md#limits) says so |
| A crash during a commit on a stuck store is reported late | No longer: the news is held back for 6 s | `test_a_death_during_a_stuck_commit_is_reported_in_time` |
| The same, beside a hung record in `discard` | No longer: the whole test takes 7 s, at 650ea22 too | `test_a_death_is_reported_while_an_old_checkpoints_record_hangs` |
| Two locks are not reset after a fork | Real, and fixed | [The bug](bugs/fork-inherits-a-held-lock.md) |
| A SIGKILL from nobody | Not reproduced. A node could signal a stale number, and no longer can | [The bug](bugs/stand-in-server-vanished.md) |
| Eight saves were not whole | Did not come again; see below | |
| A test of the store ran out of 240 s on Python 3.13 | **Not reproduced, and not explained**; see below | |

**The eight saves.** A spill lane with three drivers was run at 650ea22 with each of the seeds 506563, 478496 and 511289, for ten minutes, all
three at once on two cores. They struck 10, 15 and 12 faults. Each lane's `verify` gave 28 rows, all `ok`, and printed no error. The checker found nothing broken, but that such short lanes
never finished one or two kinds of job. This is not the same order of faults, which follows a lane's place in its campaign, and the load was not the 400 of that day.

Only the campaign of seed 506563 had spill lanes, its fifth and its last. Both were run again at 1c0d429, under those numbers and with their deadline of 4 s, for 22 minutes on two cores that other tests
were using too. The computer's load was 73 to 129, on 32 cores. They struck 101 faults. `verify` took 38 and 51 s with its repair, against 73 s then, and gave 25 and 30 rows, all `ok`, with no error. Nothing was left over.
The checker's one report was that no large redistribution had run, which spill lanes alone did not draw. The order of faults also follows the campaign's limits on faults and minutes, which were never recorded, so it cannot be had again.
So the incident is closed as a [false alarm of `verify`](bugs/verify-calls-lost-what-is-not.md), which is inferred and not shown.

**The test on Python 3.13.** It was not named, but 240 s is the limit of `run_in_lab`, which twelve tests of the store use. Ten of them passed eight times each on Python 3.13.0 with NumPy 2.6, at a load of about 100, and the slowest took 60 s.
The other two need Ray, which that environment lacked; on Python 3.11 they took 24 s. Of the store's other tests, 249 passed once on 3.13, and those that need Ray or a bucket could not run.

After these fixes, a local lane and a cluster lane with two drivers each (seed 628727) struck 57 faults in six minutes, with no violation.
