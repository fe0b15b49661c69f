# What a local mesh takes

A notebook with 4 cores and 4 GiB of a machine of 64 cores started 64 workers of 58 MiB, and refused a mean of 600 MB. Only its affinity was read, and containers set a quota.

| Question | Options | Chosen |
|---|---|---|
| A quota of 2.5 cores | Round down, or up | Up, as Dask does, so that the two agree on one computer |
| A hub that limits memory and not cores | A worker for each core, or fewer | At most one for each 512 MiB of the limit. An idle worker takes about 70 MiB |
| Cores that others are using | Count only idle ones, or all | All. The shape decides the last bits, so a rerun must get the same shape |
| Memory that others are using | The limit, or what is free | What is free, with the cache of files counted as free. A memory limit changes no bit. It lasts and a shortage may not, so it is at least an eighth |
| The cores of a PBS job | `NCPUS`, or that times the host's lines in `PBS_NODEFILE` | The product. `NCPUS` is 1 in a job of many processes with one thread each |

Nothing was timed. The tests write the control groups' files and PBS's commands themselves, so no real quota or PBS was tried.
