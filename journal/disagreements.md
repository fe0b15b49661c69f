# Where the pages disagreed

A model that listed the promises at 444eece found 26 places where two pages, or a page and docs/promises.md, said different things.
No row's sentence was weakened to settle one. Where a page still makes an exception, the row says **Weakened**, or **Broken** if that is a known issue, and the stronger promise binds.

Two exceptions contradict their rows, and have neither a case nor a line among the known issues, as another promise needs each:
the wait for a cut link (P6, against P14), and the gathering of 1 GiB (P19, against P173).

| | Subject | How it stands |
|---|---|---|
| D1, D12 | Gathering, and `eig` | All say that an operation with no other plan may hold 1 GiB, or more if it is replicated. P19 is marked |
| D2 | A local mesh's listeners under MPI | The library was fixed: they are on loopback |
| D3 | A suspended driver | A save that was cleared away starts again when its driver wakes, which was tried in a folder. saving.md gives `repair`'s 5 s. P21 is marked for the lease |
| D4 | A job that Slurm ends | It is reported at once, and only a recovery waits for the reason |
| D5 | Templates | data.md names them as the one new file that opens |
| D6 | One hung file | [The library was fixed](bugs/write-to-a-silent-store.md), and data.md gives the time that it allows |
| D7 | A damaged NetCDF index | reliability.md allows a crash only where data.md does. P75 is marked |
| D8 | Moves that hold two shards | The table stands, and memory.md calls the exceptions known issues |
| D9 | What a peak counts | The README says "shards of arrays", and memory.md what `peak_bytes` leaves out |
| D10 | `reduceat` and `at` | numpy-functions.md links to the two refusals |
| D11 | The same bits | The README names the kind of processor. P2 is marked |
| D13, D14, D17 | `persist()`, a gufunc's blocks, and wrappers | from-dask.md, your-own-rule.md and xarray.md follow the fuller pages |
| D15 | `--patience` and `init` | The help and clusters.md agree: any machine, and start them all |
| D16 | `skerry up` | It still prints its address if the store needs a repair, which is made through it, or has one machine. P233 is marked |
| D18 | The driver's copies | It holds no shard. The quarter and the half are two separate shares of its disk |
| D19, D20, D25 | P101, P82 and P11 | Their notes say what the pages do |
| D21 | P59, P70 and P110 | They are as strong as their pages |
| D22 | P2, P14, P17, P18 and P34 | The notes that cited vanished text have gone |
| D23 | Exceptions that were not marked | Nine rows now are. Those to P68 and P121 were fixed |
| D24 | P47 | It says what the campaign demands |
| D26 | P32 and P130 | clusters.md and recovery.md now make them |
