# Earlier measurements

These were taken before the library was written, with scripts that are not in this repository. They
are of other systems and of prototypes, not of Skerry, and have not been repeated.

January 2027. One shared 32-core Xeon VM with 128 GiB, Python 3.11, NumPy 2.4.6, unless it says otherwise.
Repeats differ by up to 30% and many figures are single runs: compare only within one run of your own.

## The main job on other systems

Seconds for `run` alone; "~" is extrapolated from fewer cycles and overstates. Every row matched NumPy.

| System | small | medium | Peak, in ensembles |
|---|---|---|---|
| Fused by hand (Numba) | 0.16-0.18 | 5.4-6.5 | not measured |
| JAX 0.10.2, jit, compile time left out | 1.5 | 36-42 | 17 |
| Dask 2026.11, stencil rewritten by hand | 10 | 53 | 11 |
| Dask, tuned | 10-13 | 64 | 12 |
| Heat 1.8, many shims | 9-10 | 64 | 25 |
| DTensor 2.13, split on members and depth | 3.8-4.7 | ~100 | 26 |
| DTensor, split on y and x | 11-14 | ~380 | 20 |
| NumPy, one core | 10-12 | 401 | 11 |

Memory traffic alone (4.5 copies of the ensemble a cycle, at 45 ms a copy) puts medium's floor near 2.6 s.
JAX refuses to split medium on y and x, since 8 does not divide 1,444. Dask's chunks splinter from 8 to
2,184 in two cycles unless rechunked by hand. DTensor all-gathers about 45 times a cycle.

| | Tiny `a + b` | A new shape | Sum and read | 4 GiB rows to columns | Worker's peak, in shards |
|---|---|---|---|---|---|
| DTensor, 32 ranks | 9.6 µs | 13 ms | 3 ms | does not fit; 4.5 s at 1 GiB | 65 |
| JAX, 32 devices | 330 µs | | | 0.4-0.9 s | 3.5 |
| Dask | 1,200 µs | | | 0.8-1.5 s | 3.0 |
| Heat | 76 µs | | | 0.13-0.39 s | 2.0-2.1 |
| A prototype that releases while sending | | | | 0.31-0.35 s | 1.05 (1.52 if the result uses huge pages; 2.05 with no release) |

## Local kernels

One forecast step, 32 processes at once, a 67 MB shard each.

| Plain copy | Compiled, fused | NumPy on cache-sized tiles | numexpr | NumPy, one operation at a time |
|---|---|---|---|---|
| 36-51 ms | 38-52 ms | 150-163 ms | 183-224 ms | 900-1,480 ms |

Compiling one fused loop took 350-500 ms through Numba. A flat loop of 15 to 60 operations took 16-23 ms
through llvmlite directly (173 MB installed). Fresh pages cost little as huge pages; glibc's allocator settings moved
the peers by up to 3 times.

## Moving bytes

512 ranks as 16x32 on the one machine. "Mixed" is compute with small all-reduces, over its ideal time.

| | Start, s | MiB a rank | Row all-reduce, ms | All-to-all, GiB/s | Mixed |
|---|---|---|---|---|---|
| Sockets + `process_vm_readv` | 2.0 | 14 | 0.8-0.9 | 43-46 | 1.10 |
| Plain TCP | 1.7 | 14 | 0.75 | 26 | 1.08 |
| Open MPI 5 wheel, point-to-point with back-off | 12 | 20 | 1.5-1.9 | 48-51 | 1.25-1.46 |
| Open MPI, blocking collectives with yield | 12 | 20 | 0.55 | 51-53 | 1.60 |
| pyzmq | 2.3 | 16 | 1.3 | 15 | 1.12 |
| Gloo (torch) | 38 | 144 | 8 | 22-25 | 1.22 |
| MPICH 5 wheel | not up in 40 | | | | |

- A parallel copy reaches 66-74 GiB/s. `process_vm_readv` can be forbidden by Yama or seccomp, so it needs a fallback.
- MPICH's all-reduce gave two different results for one input within a run. Neither Open MPI nor Gloo sums in rank order.
- MPI: blocking calls have no timeout, and spinning costs 3.7 times on 2 cores. Unmatched small `Isend`s grew
  a receiver by 535 MiB in 1.5 s; `Issend` did not. With `--with-ft ulfm` survivors of a killed rank raise in 30 ms, but after a
  lost host the launcher kills them. No authentication was found on either MPI's data path.
- MPI starts without ssh: MPICH by `-launcher manual` (shown under Ray on 16 machines), Open MPI by a `plm_ssh_agent` stub.

## Cluster engines

| 256 workers, one machine | Start, s | MiB a worker | Broadcast and reply, ms | |
|---|---|---|---|---|
| Ray 2.61, one actor per 32 forked workers | 0.3 (+2.5 for Ray) | 3.3 | 4.2 | |
| Ray, one actor per worker | 4.4 | 46 | 60 | |
| Monarch 0.7 | 3.3 | 68 | 7.3 | No authentication on plain machines |
| Dask actors | not up in 85 | | | |

On 17 small VMs with a 1-2.6 ms round trip, 512 forked workers started in 1.8 s and a broadcast took 9 ms. A broadcast
costs about 0.23 ms per actor, so 1,000 machines need a relay tree. Ray's daemons take 200 MiB a machine.
Token authentication (`RAY_AUTH_MODE=token`) and fixed port ranges both work with Ray core alone.

| Seconds until Ray tells the driver | Default | Tuned health checks |
|---|---|---|
| Machine loses power | 2-15 | 2-3 |
| Machine paused or cut off | 62-64 | 8-9 |
| Two machines cut off from each other only | never (120 s watched) | never |
| One process frozen | never (270 s watched) | 65 |
| Head lost: Ray ends the driver's process | 61 | 11 |

Tuned means `RAY_health_check_{initial_delay_ms=1000, period_ms=1000, timeout_ms=2000, failure_threshold=3}`,
`RAY_gcs_rpc_server_reconnect_timeout_s=10`, and gRPC keep-alives of 3 s with a 5 s timeout. Someone else's
Ray cluster will not have them. A node that Ray has declared dead does not rejoin by itself.

Between those VMs an all-to-all carried 165 MB/s a machine with all peers at once, and 50 MB/s one peer at a time.
Write and fsync ran at 320-600 MB/s. An AMD and an Intel machine gave different bits for `dot` and `matmul` until
`OPENBLAS_CORETYPE` was pinned. AVX-512 changes `exp`, `log` and `pow`; the BLAS thread count changes `dot`.
