# Short products use fused multiply-add

**Problem.** The main job's analysis is three fifths product, and that multiplied and added separately, so that NumPy could give the same bits. A product's bits must not depend on `fuse=False`,
nor on whether its loop has been compiled. **The analysis is now 1.15 to 1.23 times as fast, and 2.7 times with 65 to 128 members.** The method is that of [the stencil](seams.md).

## Each change

| Gain, with those above it | 32x8x181x181 | The same, AVX2 | 50x6x540x540 | The same, AVX2 |
|---|---|---|---|---|
| Fused multiply-add, in its first sitting | 1.10 | 1.20 | 1.13 | 1.14 |
| The same in the sitting below, with a line more prefetched for strips that are not aligned | 1.15 | 1.15 | 1.09 | 1.13 |
| The formula that reads a product is finished in its registers, and NaNs that no reader could see are not tidied | **1.23** | **1.20** | **1.15** | **1.18** |
| By hand | 1.16 | 1.27 | 1.28 | 1.27 |
| Nanoseconds an element, before and after (medians) | 2.27, 1.87 | 3.34, 2.70 | 2.19, 1.85 | 3.97, 3.30 |
| The product's arithmetic alone | 0.6 | 1.2 | 0.93 | 1.85 |

The formula's change [was once worth 0 to 3%](faster-loops.md), and was taken out. Beside a faster product it is worth 5%. That trial had a wrong answer: two sides of a buffer can have one stride,
so it took a transposed stack of products for the stack itself. Spans are now compared too, and a test has the case.

On 50x3x360x360, 49 and 64 members gained 1.19 and 1.11 (1.15 and 1.31 with AVX2), and `einsum` and `tensordot` 1.09 and 1.30 (1.14 and 1.11).
**The transposed update gains nothing** (0.94 and 1.01): it goes through BLAS, and takes 6 ns.

**Up to 128 terms now take the compiled loop,** where they took [padded blocks](thin-products.md). With 65 members the analysis fell from 7.0 ns to 2.5, and with 100 from 8.1 to 3.1. With AVX2 they take 4.0 and 5.2,
beside a BLAS that still had AVX-512. Those were not timed in turn. Alone, in turn three times, 100x100 by 100x200000 fell from 148-162 ms to 58-61, and 128x128 by 128x131072 from 150-163 to 102-106.

What is left of the real shard's analysis is the product (61%), the polynomial (10), the first mean and the anomalies (6 each), and the sum, the squares and the maximum (5 each).
Joining the last passes could save 8% at most, and was not built.

## The same bits without the loop

| Option | For | Against |
|---|---|---|
| Always wait for the loop | Simple | A first product of 5x300 would wait for a compiler. Some machines have none, and some processors have no such instruction |
| Always emulate until it is ready | No waiting | A term takes about 28 of NumPy's calls, where it took 2 |
| **Wait for as long as emulating would take, and then emulate** | Costs at most twice the better of the two | Both must exist |

`loops/fma.py` is a formula, so the same lines serve NumPy and the compiled loop of a processor with no fused multiply-add. It takes the product and the sum exactly, adds their errors with
rounding to odd, and scales products that are huge or tiny. Its tests compare it with the C library on ties, overflows, subnormal results and all mixtures of special values.
A stage that runs on NumPy now calls the compiled product too, so the emulation is seldom met.

In three runs in turn, a first product of 5x300 took 5.7 to 9.7 ms against 5.0 to 12.8 before, and one of 50x5000 took 7.8 to 12.2 against 9.2 to 43.6. Later ones were no slower.
**Where no loop can be compiled, as off x86-64, a short product is far slower than it was:** by its count of calls, about 14 times, and more for 65 to 128 terms, which had BLAS. That was not timed.

## What failed

- Prefetching each line once, before a block's terms: 0.91 to 0.99 with AVX-512, and 0.99 to 1.04 with AVX2.
- Prefetching into the first cache, strips of twice the width, and whole planes as tiles: all within the noise.
