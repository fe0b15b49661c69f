# Floating-point warnings under a filter that makes them errors

## The problem

Under `-W error`, NumPy stops at an overflow, and Skerry [went on with infinity](bugs/warnings-as-errors-stop-no-overflow.md). Many test suites run with such a filter, so work that overflows nowhere must still run there, and still stream.

## Options

| Option | What became of it |
|---|---|
| Refuse arithmetic, as under [`np.errstate`](bugs/errstate-was-ignored.md) | Not built. It would refuse every sum in such a suite |
| Wait at each step, and let Python's own filters judge | Not built. It is the most exact, but reads an archive once for each step, and all of it for one point |
| Read the processor's flags after each fused loop | Not built. A loop computes lanes that it discards, and a flag names no line |
| Raise if a result is not finite | Not built. Land is NaN |
| **Pass the result through a step that checks it** | Chosen |

## The rule

The result is computed as it always is, so the check does not replace any kernel. What the check finds is an error in the data: it comes at the read, or on its line if a handler is waiting there.

- After a ufunc or a cast, NumPy runs the same call again on each tile, with the errors trapped that a filter would raise. So the verdict and its words are NumPy's. Elements that `where=` leaves out are left out.
- A sum has no such verdict, as its order is not NumPy's. So the operation runs again with ones in place of its finite terms. An element that is finite there, but not in the result, has overflowed.
  The first idea was to ask whether any operand has an infinity. That makes each element wait for the whole array, and one infinity would hide every overflow.
- The filters are matched as `warnings.warn` matches them, by message, category, module and line. Steps that Skerry's own code asks for are not checked, since it may compute elements only to discard them.

The first build checked nothing, as it took the wrapper that shortens tracebacks for the caller. Its tests then expected an error from `[3e38, 3e38, 0].prod()`, for which Skerry has the right answer, 0. An overflow that leaves no trace is not reported.

## Cost

With no such filter, an operation pays 76 ns, of about 80 µs. Under one, on a shared machine, with three workers streaming 400 MB of singles under a limit of 100 MiB and no spill:

| Work | No filter | Filter |
|---|---|---|
| One point of `log(x)` | 0.023 s | 0.023 s |
| `log(x * 2 + 1).mean(0)` | 0.48 s | 0.85 s |
| `(x - x.mean(0)).std()` | 0.47 s | 0.71 s |
| `(da - da.mean("t")).std("t")` | 0.67 s | 1.20 s |
| A product of 100 elements | 82 µs | 183 µs |

A model tester found dearer work, with two workers on 415 MB of Zarr under a limit of 120 MiB, also on a shared machine. Each was run once or twice, before and after the change, under a filter:

| Work | Before | After |
|---|---|---|
| `x.cumsum(0)[-1]` | 0.8 s, streamed | 2.5 to 4.9 s, and it spills |
| `abs(np.fft.rfft(x, axis=2)).mean(0)` | 0.5 s | 2.9 to 3.9 s |
| `np.diff(x, axis=0).max(0)` | 0.6 s | 1.6 s |
| `x @ x.T` | 7.4 s | 13 to 16 s |

That tester also found that `np.diff(x, 0)` gave a copy under a filter, so that a write to it missed `x`. An operand that is given back is no longer checked.

Within a `try` that would catch the warning, each checked step also waits.
