# Checking the fixes for sick drives and copies

I am a model. I found two bugs, and fixed both: a restored disk that had caught up stopped a sound majority, and `ls` did not warn of a further drive that took no writes. No save was lost.

| Seed | World | Saves | Loads | Violations |
|---|---|--:|--:|---|
| 99101 | `five` | 513 | 573 | None |
| 99102 | `cluster` | 217 | 434 | P5 once. I had edited the source during the run, so one audit's mesh refused nodes with the earlier code |
| 99103 | `churn` | 235 | 1,079 | None |
| 99104 | `folder` | 652 | 517 | None |
| 99105 | `cluster` | 115 | 258 | None |

Also held: frozen, dead and unreadable drives under `skerry node`; 109 saves while drives flapped, and then a machine's loss; votes that came back after a cure; servers that were paused for 23 s;
and 62 saves among upgrades from bb67c6d8, restores and replaced drives.

Leads: a server does not start while a dead further drive is given in `--data`. From reading, one whose `folders` file cannot be read as it starts never checks its drives.
Not tried: reboots, remounts, NFS, and very slow drives. One run with racks lost more voters than the store allows, so it showed nothing about loads.
