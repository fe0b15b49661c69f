# Where the time goes at 3 TB, and what faults do there

This is bb67c6d8 on 2027-01-10, with one run of each kind. The mesh was 18x27 with 12 spares, in racks of eight, on 500 virtual machines of two Zen 5 threads and 8 GiB.
They shared hosts with one another and with strangers, and their traffic went through tunnels on their own cores. A model made this study.
Each machine's processor, stolen time, traffic and disk were sampled four times a second. The eight that were later destroyed took their samples with them.

## The undisturbed job: 230 s, where the limit is about 62

Its answers were within 3.5e-15 of the independent reference, and a worker held at most 1.10 shards. 737d863e took 167 s on other machines, so the two cannot be compared.

| Seconds | Took | Limit | Half had finished | 90% had | The last had | The long tail |
|---|--:|--:|--:|--:|--:|--:|
| Start | 7.0 | 2 | | | | |
| Load | 32.9 | 6 | 9.0 | 11.3 | 31.6 | **20** |
| `run`, summed over its 27 spans between barriers | 132.9 | 25 | 45 | 58 | 105 | **47** |
| Save | 57.7 | 29 | 29.5 | 35.1 | 55.0 | **20** |
| All | **230.5** | **62** | | | | **87** |

The limit is an estimate. The load's is the quickest machine's, which is nearly all the first touch of memory: its disk needs 1.2 s. That of `run` is the earlier estimate for the two stages on this kind of processor.
The save's is 4.9 GB of second copies at the median bare link of this sitting, 171 MB/s from eight peers. The slowest bare link gave 52 MB/s, and the quickest 311.
A machine has finished a load or a save at 98% of its bytes, and a span at 90% of its work. So the **28 s of `run` that follow the last machine** hold a little work as well as the reductions and the driver.

| The median machine up to the 90% mark, as a share of its two cores | Its workers | Network and kernel | Its disk's server | Stolen by the host | Idle | Its disk was busy for | It sent |
|---|--:|--:|--:|--:|--:|--:|--:|
| Load | 62% | 2% | 0% | 1% | 34% | 1.0 s | Nothing |
| `run` | 47% | 11% | 0% | 5% | 37% | 1.3 s, with logs | 1.7 GB |
| Save | 16% | 31% | 7% | 14% | 32% | 3.8 s | 4.9 GB |

Over all of `run`, the median rank computed for **37 s and waited for 88**, for halos and at two barriers a cycle. The 99th percentile computed for 58 s, and the slowest for 99.
The median machine saves at its bare link's speed. So faster kernels and a faster coder would now gain little. **The time is in the tail, and in coordination.**

## Why the last ones were last

- **The load waited 16 s for one machine,** from which the host stole 60% of the processor. It was replaced only 81 s after the load began, though twelve spares were idle.
- **In `run`, the last machine had lost over a quarter of its processor in 17 spans of 27.** Its median loss was 42%, against 5% for everyone. Stolen time rises while halos or copies travel.
- **One machine was last in 11 spans.** The mesh before had named it as slow when it closed, and this mesh and the next three took it again. Its trial began 117 s into `run`, and it was replaced 52 s into the save, which it had by then nearly finished.
- **Fourteen others took turns at being last.** Several were among the first ranks and had lost almost nothing, so they may have more to do. Leaving out the twelve slowest in hindsight shortens the sum of the last by only 11 s, though that count still includes neighbours that waited for them.
- **After the last machine, nobody computes for about a second in each span,** and longer at a cycle's end. About 10 MB a machine of small reductions travel then, and the driver reads one number and sends the next batch.
- **In the save** the median machine was done at 30 s, and the same slow one at 50. The last three were sending copies to its successor.

## With faults

| Fault | What happened |
|---|---|
| A rack of eight was destroyed in the sixth cycle | The same nine checksums. But **the mesh waited for 130 s**, where about 55 would do |
| In the same run, another machine was paused for 30 s in the save | The save took 110 s, as its successor repeated the whole job in 80. The run took 398 s in all, or 1.73 times the undisturbed one |
| Afterwards | `skerry store ls` took 5 s and said "ok". The results loaded on 27x18 with the same checksums |
| A cut between 201 machines and 291, under `on_failure="raise"` | The driver raised within 21 s, and all 486 workers had ended within 25 |
| No fault: 1.16 TB moved from maps to members and depths | The same checksum, in 47 s. That is 51 MB/s a machine, the pace of the slowest bare link. Machines' free memory fell by 1.77 shards, and at most 1.85 |

**Two successors sat idle for 24 and 85 s before they read anything.** They used no processor and no link, and no message named them. The other six had their shards after 16 to 25 s.
They seem to have waited for the lost rack's disks one after another, at 21 s each. [A case](bugs/lost-rack-stalls-a-read.md) shows that on one computer, with its cause.

Smaller things that were seen:

- Each start warned that it was waiting, and some said "it needs 996 cores, and 999 of 999 are free".
- Progress stood at "0% after 30 s" in a load that all but one rank had finished, and at "100%" for the last minute of a save.
- The paused machine came back sound, but later meshes gave its rank to one that had to fetch 4.9 GB. That made a load take 49 s, where 90% had finished in 20.
- In the move, each worker wrote 2.2 GB of logs, which were then given up as too large. A worker also still held a second shard's pages after a checksum had ended.
