# Racks, fixed groups and three copies

It builds the rest of [the second format's design](store-format-2.md). The format is unchanged. The protocol's number rose to 4, for [the requests of a large store](large-store.md).

## The problem

| `benchmarks/cluster/hard_faults.py` | Before | Now |
|---|---|---|
| `rack_lost_saves`: two disks of six go | 8 of 20 saves lost | None, with `copies=3` |
| `rack_lost_voters`: three machines of seven go | Every save and load raised | 0.20 s against 0.21, with `--rack` |

With no racks named, three of seven off still make saves and loads raise `StoreError`, and `repair --forget` then finds the save whole. With racks of 2, 2 and 3, both succeed.

Voters were chosen in order of name, and so from one rack. Groups were worked out from the disks that answered, so one absent disk dealt them all anew.

## Voters

A read of seven needs five, as one may be out of date. That stays, so P47 was wrong, and is corrected. Without `--rack`, three of seven off still stop a store.

Six voters can spare two, as seven can: a write and a read are each four, and meet in two. So three racks get 2, 2, 2, where 3, 2, 2 would stop with the first.
Two racks get 3, 3, so that every commit is in both. Fewer voters would let racks of 5, 1 and 1 outlive any rack, but no longer two machines; that was rejected, and it is warned of.

A server gives its rack with its seat, and nothing stores it for a voter. So an absent voter's rack is unknown, and counting it as a rack of its own would have changed the roster twice for each reboot.
The roster is therefore left alone while a member is away. New voters are taken in order of a hash: in order of name, naming racks by a rolling restart would have moved a vote at every restart.

## Three copies

Three copies of the chunks are not enough. A manifest needed two voters, and a majority of three is two. Both now need as many as the chunks have.
`model.lost_together` lets each round of a save reach any of the disks, and then takes two away for good. It passes for three to six voters, and catches either step if that makes only two.

Repair reads the number from the length of `homes`, as the writers do. Four are refused, as the voters cannot spare three machines.
Parity was not built; the format's entry says why.

## Groups

| Where they come from | Verdict |
|---|---|
| The sorted list of the disks that answer | As it was. After a few absences, most pairs of disks share some save |
| The list of all disks | A cluster stops listing a machine that is off, and an absent disk's rack is unknown |
| A hash of each name | It needs no record, but groups would differ widely in size, and some would lack a second rack |
| **A voted record** | `init` and repair write it. A save places any disk that it lacks by the same pure function, so guests need not write |

Only the first and the last were built. Repair used to choose among all disks, which also undid the groups, and now stays in one. A reader that finds both homes empty asks their group first.

A third copy prefers a third rack. With racks of 7, 9 and 11 machines, that sends the busiest disk 1.75 times the mean. It was kept, since such a save then outlives a rack and a machine.

## Slurm

`srun` gives the switches in the environment. Under systemd, `scontrol show topology` is asked, but only if there is a `topology.conf` or `--rack slurm` says so, as a machine may have the command and no controller.
Both are tested against a real Slurm with a tree. Blocks are parsed, but **untested**.

## Under faults

Twenty servers in four racks, with one mesh saving and loading arrays of up to 32 MB throughout, at two and three copies. One run, of 156 saves and loads, with no error and no wrong value. `verify` passed at the end.

| A save and a load, s | Median | Worst |
|---|---|---|
| Undisturbed | 0.35 | 0.5 |
| A rack hangs in the middle of the work | 0.34 | 9.3, and then 0.5 |
| It wakes | 0.47 | 0.8 |
| Another is destroyed | 0.30 | 0.6 |
| That one comes back empty | 0.30 | 0.9 |

## Not done

A worker that goes around a slow disk knew no groups or racks, [as it now does](slow-machines-in-a-save.md). The driver then adds a copy if both are in one rack, but does not bring it back to its group. No surplus copy is ever removed.
