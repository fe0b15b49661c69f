# Why a save leaves half of the cores idle

## The question

On real machines a save takes 46 to 49 s, but only 47 processor seconds of a machine's two cores. The median rank writes for 31 s, and a load takes 16 s where the median rank reads for 9.
Where do the rest go? Loopback has neither the slow paths, the tunnels' work nor the host's page faults. Sixteen machines are the fewest with two groups of copies and four neighbours to a rank.
The same machines, with spares, then time the losses that [the last sitting](losses-on-sixteen-machines.md) left out.

## What was run

`benchmarks/full_size.py` on a 4x4 mesh with the real shard, one spare and a head, all Zen 5. The rows are in order, on the same machines, within 75 minutes.

| Seconds | All | Load | `run` | Save | A machine's processor in the save: median, most |
|---|---|---|---|---|---|
| 54ccde84, the first run on these machines | 130.7 | 17 | 66 | 46 | 46, 64 |
| The same, with two workers profiled | 125.1 | 23 | 55 | 45 | 46, 64 |
| Drives and room checked less often; few streams at the own disk. Only the ensemble | | 22 | | 42 | 44, 61 |
| And pieces of 8 MiB, records of 1 MiB and 64 idle buffers. Only the ensemble | | 19 | | 38 | 39, 53 |
| The whole job, with 32 buffers, slack for the own disk, and reserves | 116.8 | 19 | 57 | 39 | 41, 58 |
| And [no fresh pages in a cycle](fresh-pages-and-slow-processors.md) | 108.3, 113.9 | 20, 19 | 51, 52 | 35, 41 | 40, 55 |
| The same with no logs, in turn with those | 107.2, 104.7 | 17, 16 | 50, 48 | 39, 39 | 40, 57 |
| With logs, and e7a0bbf2 | **116.4, 106.0** | 21, 16 | 52, 49 | 42, 39 | |
| **1df7273**, on one drive, with the spare in place of a destroyed machine | **187.8, 199.8** | | 88, 91 with the load | 97, 106 | |

So the job takes 0.57 of 1df7273's time, where the target was a third. The three changes of the fourth row were not timed apart.
Every whole run but 1df7273's had the same checksums, and was within 3.8e-15 of the reference. 1df7273 makes other inputs, since the last bits of `sin` and `cos` have changed.
Given the same small inputs, it has the same ensemble bit for bit. Four of the diagnostics, which are sums over the mesh, have other bits.

The logs cost `run` 1.2 and 4.0 s, or 2.4% of the job on average. The whole job differed by 4.8%, but most of that was in the load, which varies as much by itself.

## What it says

- **The idle cores are on other machines.** The slowest was busy throughout, and strangers took up to a third of one of its cores. The fastest had finished in half its time, and waited.
- **Python took 11 s of that machine's save,** and the tunnel 10. With two drives, each piece checked both drives twice, which held a worker's lock for 3.7 s.
- **A load is the first touch of memory.** In its first nine seconds, 77% of both cores went in clearing pages that the host had taken back. Nothing that I changed made it faster.
- **A load also fetched pieces from peers,** at 20 to 70 MB/s, because its own disk seemed slow while its cores were busy. Fewer streams did not end that, so the own disk now has a second of slack. I did not look again.
- **100 s at 3 TB is out of reach on these machines.** Sixteen of the fastest kind take 111. So there was no second sitting at that size.

Sending fewer second copies to a slow machine might gain 9 s, by arithmetic. It was not built: that machine receives as fast as any, so its peers cannot tell.

## Losses

A machine was cut off and its programs killed, but in the last row it was destroyed. Each row is one run, and all had the calm checksums.

| When | Seconds | The calm runs beside it | Times their mean | Times the faster | The successor read for |
|---|---|---|---|---|---|
| Halfway | 154.1 | 116.8 | 1.32 | | 17 |
| At 80%, in the save | 168.1 | 116.8 | 1.44 | | 20 |
| At a quarter | 152.4 | 108.3, 113.9 | 1.37 | 1.41 | 26 |
| Halfway, with a restart and no logs | 190.7 | 107.2, 104.7 | 1.80 | 1.82 | |
| **With e7a0bbf2** | | | | | |
| At 87%, in the save | 161.1 | 116.4, 106.0 | 1.45 | **1.52** | 22 |
| At a quarter | 137.3 | The same | 1.23 | 1.30 | 17 |
| Halfway | 156.5 | The same | 1.41 | 1.48 | 13 |

Keeping the peers' copies cut the successor's writing from 14 s to 5.

## A mistake

I first sent long records to servers that still refused them, without trying that on one computer. The save then took 398 s to fail, which was [a bug of its own](bugs/dropped-calls-add-up.md).
