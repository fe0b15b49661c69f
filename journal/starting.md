# Starting a mesh: what was done one machine after another

**Problem.** A mesh took 3 to 4 s to start on 16 machines, 17 s on 512 and 36 s on 1,000 nodes. Its first load then took 8 s more, to move the ranks to their chunks.

With these changes, 16 two-core machines started in 2.5 s. **No more machines than that were tried.** All figures below are from four cores of one busy computer.

## Where the time went

Seventeen of `skerry node` on loopback addresses showed what each further machine costs the head. These are the processor's milliseconds, as the slope from a mesh of 1 to one of 16, in two runs before and three after.
Those of Ray's server and the gateway include their idle work during a longer start.

| For each machine | Before | After | By what |
|---|---|---|---|
| Ray's server, on several threads | 27-33 | 8 | No actor |
| The gateway, in one Python process | 11-15 | 4 | No actor |
| The driver, calling the pilot | 8-9 | 1 | No TLS |
| The driver, ordering the agent | 1.5 | 1.3 | |

At 512 machines the last three come to about 12 s before and 3 s after, which fits the 17 s. So we estimate 5 to 7 s now. How Ray's time to place 512 bundles grows is not known.

## Pilots need not be actors

Ray started a Python process for each pilot, which imported Ray, registered with the head and was asked for its offer. Under `skerry node` each machine already has a daemon that the head can call.
So Ray now only grants the cores, and the node starts the pilot, which lasts as long as the holder's link. A cluster that the user started has no such daemon, and keeps its actors.

A mesh of one took 2.02 to 2.55 s, and now takes 0.96 to 1.29 (nine starts each, in three turns). Sixteen on the four cores took 8.5 and 10.1 s, and now 5.3 to 5.7.
By itself the change took the wait for the grant from 1.3-1.5 s to 0.4-0.5.

A pilot kept ready in each node would save 0.4 s more. It was not built: it would hold memory, and would be the old code after an upgrade in place.

## Smaller things in the driver

- A pilot's secret is agreed by X25519 and lasts for one mesh, so TLS added only a certificate and a context to make for each machine. The link now uses the workers' challenge. Agents keep TLS, as nobody calls more than 32.
- Agents were started 256 at a time, so 512 machines waited for two whole starts, and 1,000 for four. All now start together. This gain cannot show on 16.
- Threads that missed the cache at one moment each made their own credentials. They now wait for the first. This was not timed alone.

## Seated beside the chunks the first time

Ray grants any of the machines, in no order, and one more or fewer early in the list shifts every rank after it.

| Option | Against it |
|---|---|
| Ask the store for its last large save | A vote and a manifest in every start, and that save may be another's, on another shape |
| **The head remembers the machines of the last mesh of each size** | It forgets when it restarts, and Slurm has no such process. A load still moves the ranks then |

Since each mesh is seated as the one before, the order stays put, and so suits every save that any of them made.

## Many workers on one machine

Forking took time in the square of the workers. Each had two shared mappings that every later fork copied, and each child closed all its elders' channels as Python objects, which dirtied their pages.
The boards are now one mapping, and the channels are made after the last fork.

| Seconds to start, without the script's own import | Before | After |
|---|---|---|
| 32 workers, median of seven in turns | 0.68 | 0.68 |
| 128, median of three | 1.29 | 0.87 |
| 1,024, two runs | 6.6, 7.9 | 3.4, 4.5 |

**The start of 32 local workers did not improve.** It is two chains of imports, one after the other: the script's, and then the agent's. Neither has a dear module but NumPy.

- The library's processes now import with the garbage collector off, and digest the source without `pathlib`. *Wrong guess:* that this would show. It was 0.53 against 0.46 s in one sitting, and nothing in the next.
- Starting the agent when `sk.Mesh` is first looked up would overlap the chains, and save about 0.3 s. It was not built. A look-up would start a process, even for a dry run, with a folder, limits and an environment that the script may still change.
- The agent imports much of the driver, for the three classes of a save's steps. Moving those out would save 0.06 s of processor time.

## With hundreds of Ray's daemons

`benchmarks/cluster/wide_start.py` has a real head and a real Ray daemon for each machine, with threads for the other machines' nodes, pilots and agents. It stops before the workers are linked. All shared three cores of a busy computer.

| Machines | Seconds | Processor seconds: Ray's server | The gateway | The driver |
|---|---|---|---|---|
| 32 | 0.8-0.9 | 0.06 | 0.14-0.18 | 0.05 |
| 128 | 2.3-2.8 | 0.3-0.5 | 0.7-0.8 | 0.2 |
| 256 | 6.9, 11.2 | 1.4, 2.7 | 1.5, 1.9 | 0.4 |

At 256 the daemons alone took 1.8 of the cores, so those seconds say little. Four times the processor seconds at 128, and 0.8 s for one machine, come to **5.5 to 7 s at 512, if none overlap. That is an estimate.**
The largest part that is left is the gateway's: a thread and a TLS handshake for each machine. Links kept open from each node's joining would spare it. That was not built.

- *Wrong guess:* that Ray's broadcast of each change to every machine was the cost. With it put off for ten minutes, 256 took 6.6 and 7.1 s.
- Ray's list of placement groups has every one that there has ever been, and after five meshes of 160 it took 0.04 to 0.24 s to read. The gateway now asks only for its live ones, and calls no machine while Ray is placing.
  **Neither shows on a new cluster.** In turns, 128 machines took 2.8 to 4.3 s before and 2.9 to 3.7 after. They are kept for one that has run for weeks, which was not measured.
