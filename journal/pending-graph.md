# One pending graph

## The problem

At a94d961 there were nine ways to put work off, steered by 13 flags on a step, a side table and edits
to the queue of instructions. Each decided as a line was issued, before anyone knew what the next
line would drop. So the main job held 3.27 ensembles, memory was charged line by line at 4.15, and
`explain` could plan another kernel than the one that ran.

## Options

None but the last was built. They were weighed on what later work would need.

| Option | Why not, or why |
|---|---|
| Keep instructions, and let workers fuse what they receive | The driver could not then predict memory, refuse, or run dry |
| Defer the rules too, and place a whole batch at once | `x.placements` would have to wait, and would depend on where a batch happened to end |
| A graph for scheduling, and a log of instructions for recovery | Two accounts of one history. A stage that wrote in place cannot be replayed from its middle, and an evicted load needs its history too |
| **Rules at the call; one graph of their steps, which is also the lineage** | An evicted, lost or cancelled value is just pending again |

[An earlier entry](recovery-by-replay.md) turned down a graph of lineage, as an object for each call on the hot path.
With the graph there anyway, that cost is paid once. It turned out no dearer than what it replaced
(microseconds a call on the driver, on a busy machine):

| | a94d961 | The graph |
|---|---|---|
| A slice | 44.6 | 17.2 |
| An assignment | 100.5 | 47.5 |
| `.T` | 39.8 | 13.8 |
| `+` | 10.2 | 9.7 |
| `where` | 20.3 | 16.3 |
| `roll` | 15.3 | 18.9 |
| `sum` | 12.3 | **23.3** |

A batch is a hashable value, so its schedule is cached. One cycle of the main job then costs the driver
4.3 ms in calls and 0.7 ms to send. The first time, the rules take 90 to 160 ms and the passes 60 to 100 ms
for each distinct batch. That is why a first run at "small" takes nearly twice as long as a second.

## Ownership

Workers used to read `getrefcount` to see whether a buffer was theirs, which tied us to some versions of
Python. Now the memory pass finds last uses, an instruction lists its donated operands, and a worker makes
exactly those writable.

## What failed

- **A wrong answer.** The check of an index's bounds returned its operand. In the next batch that result
  was donated, and a kernel wrote over an array that was still live under its other name. A step that
  may return its operand must say so.
- **Another**, found in review: a reduction that was to be computed again, and was read by a whole step,
  gave only its first tile. See [the review](readings/the-stages.md).
- **Ctrl-C between two counts** left a value with too few holds. Interrupts are now held back while a batch is sent.
- **Ending a batch at the newest call** stored every temporary that was in scope. A long batch now sends
  its older half, cut where the least is live.
- **Many tests stopped testing.** They made an array and dropped it, to warm up or to provoke a refusal.
  It is now never computed.

## What is left

`driver/deferred.py` remains beside the graph. A slice of a file is spread evenly over the mesh, and that
is a choice of placements, which a pass may not make.
