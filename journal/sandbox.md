# Explaining a job in the kernel's sandbox

**Problem.** A dry run told its job that writes had happened, and an explanation gave it zeros. To keep the job from acting on that, 3,020 lines
imitated a file system. C libraries, open files, running servers and daemon threads all [got past them](bugs/looking-writes.md), and they swallowed writes that were meant.

**Rule.** A job is told something false only inside the kernel's sandbox, or where it has asked for that. Elsewhere a write is counted and then raises.

## Options

| Means | The job's own writes | Outcome |
|---|---|---|
| Wrapping Python's writers (1df7273) | Imitated, where they were known | Deleted |
| User, mount, process and network namespaces, with overlays | Succeed, in memory | First choice. Every job in `tests/tools/harmful_jobs.py` gets to its end |
| Landlock | Fail, but in a temporary folder | Second choice, for containers. It protects against the same jobs |

Each is tried in a new fork, since `unshare` may be allowed and a later mount forbidden.

- **Servers.** A network namespace does not hide Unix sockets that have paths, and Landlock's rules for sockets depend on its version. One seccomp filter on `socket` serves both.
  Under Landlock it also makes changes of mode and time do nothing, as Landlock does not cover those.
- **Programs.** A supervisor adopts every orphan, and kills them when the job ends or the caller's socket closes.
- **Hangs.** A limit on the whole time would end long plans. So a job is given up after 20 s in which it has used under 2% of a core, printed nothing, waited for no disk and been in no single long sleep.
- **Threads.** A sandbox's process is all the job's, so its threads are now counted. In a block Python does not say who started a thread. A new one is refused if it could mean a real mesh.
- **A block** keeps one audit hook, which refuses Python's own overwrites and removals. Its error is also a `PermissionError`, so that caches carry on with no list of their folders.
- **`past_writes=True`** is off since the job's own code then really acts on a write that never happened. **`network=True`** is off since the kernel cannot protect other machines.

## What failed

- *Making every table of losing plans before leaving the sandbox* (222579ee). I guessed that plans could not be pickled and that tables were cheap. Explaining the main job went from 1.5 s to 15.3 s.
  All 155 of its operations did pickle, so they now cross as bytes, and `why` makes the table.
- *Trusting libraries to survive a fork.* Zarr and fsspec do. `ThreadPoolExecutor` and joblib are restarted in the fork. obstore hung once the caller had used S3, even with `network=True`,
  as its threads in Rust start only once. Loading a second copy of its library mends that. A store object of obstore's from before the fork still meets the timeout, as does a Dask client.
- *Stand-in machines* started their disks' servers again in the fork, which Landlock's filter refused. The fork now reads their folders, as a dry run does.
- *Leaving obstore to retry with no network.* A case met the 20 s timeout once in CI. I guessed at a lock that the store's repair thread held at the fork, but 69 forks beside a busy one never hung.
  The 36 with no network took 3.6 to 12.4 s, all in the client's random pauses, whose sum has a long tail. That is the likely cause, and a client with long pauses shows the same failure. An archive's client now makes one attempt there.
- *Killing the caller* left the job running, as two processes in between held the caller's end of the socket.

## Cost

On three cores of a busy machine, with Linux 7.3. The small cases are medians of 15, and the main job is one run.

| | 1df7273 | Sandbox |
|---|---|---|
| An empty block | 0.79 ms | 0.10 ms |
| `sk.explain` of one addition | 1.1 ms | 124 ms |
| `sk.explain` of the main job | 1.33 s | 1.52 s |

Only this kernel was tried, on x86-64, as root.
