# Factorising one large square matrix

**Problem.** Optimal interpolation of 50,000 observations solves a system of 20 GB. It was refused, and from 64 MiB to 1 GiB
every worker repeated the whole factorisation on a copy of its own.

**Options.**

- Recursive halving in the API, over `@` and slices. Not built. Pivots depend on the data, so LU would wait for the driver at
  every panel, and a plan would have thousands of steps.
- A task on the shards as they lie. Not built. The workers with the leading rows and columns finish first, which on a large grid
  wastes two thirds of the machine.
- A cyclic layout, reached by an ordinary exchange. A `Dim` can be cyclic only if its length is a multiple of the block times the
  workers, so this needs a padded copy first. Not built.
- **Chosen:** one task that deals its operand's blocks round the grid a strip at a time, eliminates with right-looking blocks, and
  collects the result. Its plan is a few steps at any size.

A panel of LU is gathered on one worker, so the pivoting is true partial pivoting. Searching each column across workers would take a
collective for each column, and a tournament has a weaker bound on growth. The kernels are NumPy and its `gemm`, since SciPy is not a
dependency and only some builds of NumPy export LAPACK under names that can be trusted.

A task that transfers may not raise. So the worker that meets a failure announces it, all stop at the same step, and a scalar step
raises afterwards.

The choice is from shapes alone: one matrix of over 64 MiB, on more than one worker. A lone worker calls LAPACK.

## Figures

`benchmarks/analyses/dense.py`, three workers beside three threads of OpenBLAS on the same three cores, in turns. The rest of the machine was
busy. Every run of the final code is given.

| | Seconds | LAPACK's | Ratios (target 1.5) |
|---|---|---|---|
| `cholesky`, 8,000, mesh 3 | 3.69, 2.09, 2.13 | 2.26, 2.15, 2.12 | 1.63, 0.97, 1.01 |
| `solve` | 4.18, 4.01, 4.44 | 3.37, 3.20, 3.07 | 1.24, 1.25, 1.45 |
| `slogdet` | 4.12, 3.94, 4.48 | 3.04, 3.20, 3.30 | 1.36, 1.23, 1.36 |
| `cholesky`, 5,000, mesh 1x3 | 0.75, 0.63, 1.14 | 0.57, 1.12, 1.09 | 1.32, 0.56, 1.04 |
| `solve` | 1.39, 1.46, 1.33 | 0.88, 0.83, 0.86 | 1.58, 1.77, 1.54 |
| `inv` | 4.34, 4.67, 4.21 | 3.09, 2.93, 4.04 | 1.40, 1.59, 1.04 |

The first `cholesky` on a mesh was the slowest in each of three sets at 8,000. The cause was not looked for.
At 12,000 (1.07 GiB), `solve` took 14.3 s with a backward error of 3e-15, `cho_factor` 8.3 s, and `cho_solve` of a vector 1.5 s.
At 50,000 on 16x32, a dry run takes 0.02 s, and peaks at 210 MiB a worker for `cholesky`, 173 for `solve` and 286 for `inv`.

The floor of `solve` at 8,000 is a worker's time in `gemm`: 2.3 to 2.7 s. Under a profiler a worker also waited 1.7 s, for another's
panel or larger share, and copied for about 0.6 s.

| Tried, on `solve` at 8,000 | Result |
|---|---|
| The first version, which copied by index arrays | 5.1 to 6.2 s; ratios 1.52, 1.56, 1.80 |
| Runs copied as slices, the panel transposed by its senders, and buffers recycled (bccb031c) | 4.0 to 5.0 s. Kept. The three were not timed apart, nor in turns with the first |
| Blocks of 128 or 160 and not 256, to shorten the panels | Ratios 1.79 to 1.90 for 128, on the first version. 4.5 to 5.0 s for 160, in turns with 4.0 to 5.0. No gain |
| All the workers of a grid's column sharing a block row's substitution (62dbda5f) | 4.1 to 5.2 s, in turns with 4.0 to 5.0. The guess was a gain of 0.3 s. Taken out |
| Columns dealt and not rows (mesh 1x3), which makes swaps local | 5.8 to 6.6 s against 5.3 to 6.4, both profiled. No gain |

## Beside ScaLAPACK

ScaLAPACK 2.2.0 on OpenBLAS 0.3.34 and Open MPI's shared memory, by `benchmarks/peers/peer_scalapack.py`, on the same three
cores of a busy machine, at 8,000. Its grid of 1x3 with blocks of 128 beat 3x1, and blocks of 256. Its times leave out dealing
the matrix and collecting the result, and ours do not. Each of ours was the first of its kind on a new mesh.

| In turns | Seconds | Threaded LAPACK | ScaLAPACK | Ratios to the better (target 1.5) |
|---|---|---|---|---|
| `solve` | 4.26, 4.37, 4.30 | 3.29, 3.32, 3.31 | 3.10, 2.97, 3.21 | 1.37, 1.47, 1.34 |
| `cholesky`, blocks of 256 | 2.26, 3.17, 3.11 | 2.20, 3.44, 2.46 | 1.80, 1.58, 1.72 | 1.26, 2.01, 1.81 |
| `cholesky`, blocks of 128 | 3.70, 2.60, 2.30 | 4.42, 2.15, 2.33 | 2.53, 1.65, 1.55 | 1.46, 1.58, 1.48 |

Blocks of 128 won five of six turns against 256 for `cholesky`, by 8% on average, and were kept. In one set, a mesh's first call
spent 1.6 processor-seconds in the kernel, and later ones 0.3 to 0.7, which suggests that it is fresh pages that slow it.
Of 2.0 s, a worker spent 1.3 in `gemm`, 0.3 copying and 0.2 waiting.

On 4x8 and a quiet machine of 32 cores, at 10,000, `cholesky` took 1.77, 1.71 and 1.61 s, and threaded LAPACK 2.31, 2.38 and 2.37.
`solve` took 3.58, 3.27 and 3.06, against 2.40, 2.36 and 2.38. ScaLAPACK was not run there.

## Not done

- Looking ahead, which would hide the panels. It needs a send that does not wait for its receiver. On hundreds of workers the panels,
  at n squared times the block in all, will take longer than the products. Nothing was timed on more than 32.
- A triangular solve deals and broadcasts the whole triangle even for one vector, and `cho_solve` does so twice.
- The working copy cannot spill, and a stack of matrices of over 1 GiB each is refused.
