# Admitting a write on its line

## The problem

A write that was [refused when its batch left](bugs/write-refused-late.md) had already cost its array. The first fix planned only some writes, to spare loops the time: none on a mesh that can spill,
to a small array, from a file, or after 64 calls. It also accepted a result of which only an end could be read. Each exemption was a way to lose an array.

## The rule

A write is admitted only if the whole array could be kept, with every other array dropped. There are two ways to show that.

1. **An upper bound.** It supposes that every value on the way is stored and none is freed, but that an assignment to a window goes over its target. Its workspace is that of the hungriest step, with the buffers of its tiles.
   It is kept for the whole program until the next batch leaves, so a write adds only its own calls. Loops over rows stay here even when the array takes 60% of the limit.
2. **A plan.** The calls are copied into a graph of their own, and go through `residency.make_room`, as a real batch does. So spill, a small disk, imports and pins need no second account.
   What was stored only because there was room is made pending before a refusal. If the plan has over 64 calls, the write is started at once, so that the next plan is short.

An array that was too large to keep before the write, as a file may be, need only stay readable. Otherwise `x[x < 0] = 0` would be refused on any large file.

## What was tried

- **A certificate for each array,** carried from one write to the next, was worked through and not built. Two arrays that update each other double its bound at each turn.
- **Planning a sum after each write to a streamed file.** 365 assignments to rows took over a minute, as each planned all the earlier ones. It also refused the 48th row:
  the planner stores every 48th assignment of a run (`_MOST_PATCHES` in `passes/roots.py`), so at 1df7273 too such an array cannot be summed after exactly 48, 96 or 144 rows, though it can after the others from 40 to 159.
  Exempting values that are too large to store cured the refusal and not the time, and was taken out. Now only the assigned elements are planned, and 100 rows and 365 take 4 s together.
  Such an array can be read in slices, but a read of all of it may still be refused.
- **Trying to keep a streamed array at every write.** 200 turns of `x += 1` took 26 s. Remembering that it is streamed made that 2 s, against 0.05 s at 1df7273. This still grows with the square of the turns.

## Cost

Microseconds of the driver's processor time for each turn, planning included, by `benchmarks/small_writes.py`. Each is the best of three loops of 1,000 turns, on a busy machine, as before → after.
A shard has 61 MiB, and the tight limit is 100.

| Line | Ample | Tight | Tight, no spill |
|---|---|---|---|
| `x[k] = k` | 133 → 225 | 183 → 204 | 208 → 221 |
| `x[k] += 1` | 148 → 164 | 151 → 169 | 249 → 222 |
| `x[k] = x[k - 1] * 2` | 149 → 164 | 181 → 150 | 193 → 158 |
| `x += 1` | 42 → 33 | 25 → 33 | 59 → 225 |

Two runs of one version differed by up to a half, so the writes to rows are within the noise. Only the last cell is plainly slower, as each of those writes is planned.
