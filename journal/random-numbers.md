# Random arrays that no mesh can change

**Problem.** A seed must give the same array on every mesh and placement, and again when a lost shard is
recomputed. So an element must be a function of the seed and its own position.

**Options.**

- NumPy's Philox, advanced to each position. It suits one long run, but a shard of a field is thousands of
  short rows, each of which would need a call. It also fixes only the raw bits: NumPy's normal takes a varying
  number of them.
- One NumPy generator for each fixed block of the array. Every distribution comes free, but a tile that cuts
  a block must draw all of it, and tiles follow the shards.
- A hash of the flat index, a tile at a time. Built: SplitMix64, with half of a 128-bit key added before it
  and half mixed in the middle, so that one key's stream is not another's shifted. NumPy's `SeedSequence` and
  generator make the keys.

**The price** is that the distributions are ours. Each is an elementwise function of 64 bits, which seed an
element's own stream if it is rejected: a ziggurat, Marsaglia and Tsang's gamma, and the binomial and Poisson
by recursion on those, which is exact and short, but slow.

**Checked by** `tests/api/functions/test_random.py`: bits across meshes, a chi-squared test of each law, the
normal's tails, and correlation between neighbours and draws. No battery such as TestU01 has been run on the
salted variant.

The speed has not been measured on a quiet machine. `benchmarks/analysis_functions.py` times it against NumPy.
