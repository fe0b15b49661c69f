# Formulas: functions that are written once, and also compiled

## The problem

`benchmarks/analyses/everyday.py` showed a cube at 0.04 of the best peer's speed, `hypot` at 0.13 and a histogram at 0.24. Timing every
ufunc on a tile showed which ones NumPy works out one element at a time, even with AVX-512. In nanoseconds for each element:
`sin` and `cos` of doubles 21, `hypot` 6 (singles) and 18, `%` 17, `//` 24, a power of a negative number 12, and `deg2rad` 2.

A worker runs on NumPy until a loop is ready, so whatever replaces these needs a twin with the same bits.

## The options

- **glibc's vector library.** A trial took `sin_cos` from 1,000 ms to 98. It can have no twin, and loops link to nothing.
- **Assembly and a twin, each by hand,** as for products. That is two copies of every polynomial.
- **One Python function for both.** Given arrays, it is the twin. Given `formulas.Vector`s, its operators write the loop.
  This was chosen. A formula may mark elements that are beyond it, such as angles over 2**27, and NumPy's function does those.
  One that marks nothing also joins fused loops.

## What each gained

Warm milliseconds for 0.5 GB on four cores of a busy machine with AVX-512, where the same row often moved by half.
[The table](everyday-in-memory.md) has figures from a quiet one.

| | Before | After | How |
|---|--:|--:|---|
| `sin_cos` | 1,034 | 83 | Five pieces of a right angle, and two of Taylor's series |
| `cubic` | 1,422 | 24 | The driver makes products of whole powers up to 6 |
| `hypot_f32` | 457 | 48, and 44 fused | A square root in doubles |
| `histogram` | 164 | 74, and 69 with the search kept between tiles | One fetch for each value, and `bincount` |
| `interp` | 1,093 | 153, and 122 likewise | The same search, and NumPy's arithmetic |
| `digitize`, four edges | 242 by halving | 139 | Short tables are counted |

On two million angles from 1e-3 to 1e7, `sin` and `cos` were within one `eps` of NumPy's, and 88% were equal. `%`, `//`, `fmod`
and `interp` equal NumPy's in the tests. The twin of `sin` takes 1.3 times as long as NumPy's own on a tile, and 38 microseconds
for 0.4 on ten elements. That is the price on processors for which nothing is compiled.

## Rejected on paper

- **One series over half a turn** would halve the twin's work. But `cos(0)` need not then be 1, and a cosine could pass 1.
- **Negative powers as products.** `(1 / x) ** 2` makes `10.0 ** -2` differ from 0.01, and `1 / (x * x)` overflows too early.
- **Checking each guessed bin against both of its edges.** It is enough that the guess never falls as the value rises, and is right
  for every edge. That is checked once for the table.

`exp`, `log` and other powers are still NumPy's. It has vectors for doubles only with AVX-512, and `power` took three times as long on
one of our machines as on the other.
