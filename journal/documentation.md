# A documentation site whose examples run

**The problem.** Twenty pages had been written beside the code, and two of their examples were
tested. The pages must read in the repository and as a site, and the build must be strict without
making CI slow or flaky.

**Sphinx, with MyST-NB.** It has notebooks, docstrings and strict links in one build, and Furo loads
no fonts or scripts from the network; a test checks that. MkDocs was considered and not tried. The
source folder is the repository's root, so a link to `../journal/` or `../deploy/` is the same in
both places. sphinx-argparse was tried and dropped: it read `--help` as reStructuredText, ran the
example lines together and turned `--` into a dash. The page now shows the real `--help`.

**Only two pages are notebooks.** The rest stay plain Markdown, since a notebook's outputs are not
in the repository, and an error message is the point of the troubleshooting page. A runner of 80
lines executes their blocks and compares the outputs that they show. It cannot check what needs a
cluster, so those meshes run as small local ones, and the three messages about clusters are not
checked. The table in `explain.md` is run but not compared, as every gain in speed would change it.

**Jupyter's ports were the one source of flakiness.** The very first build died with "Address already
in use": Jupyter picks free ports, closes them, and has the kernel bind them later. Kernels now use
Unix sockets.

**Slurm.** Debian's `slurmd -N` runs several nodes on one computer. In a network namespace of their
own they can take fixed ports. Two surprises: Slurm cannot resolve even `127.0.0.1` where that is the
only address, and stopping the nodes with `scancel` wrote "error: STEP CANCELLED" at the end of every
job that succeeded. They now stop when their input closes.

**What writing the tutorial found.** Reading the tests had shown none of these.

- In a notebook a `with` block cannot span cells, and after `mesh = sk.Mesh(..., cluster=...)` the
  first array silently started a second, local mesh. The newest open mesh is now the default. Dry runs
  are left out, since nobody closes them.
- `sk.trace`, for timelines, hid NumPy's `trace`, and given a matrix returned a context manager. It is
  now `sk.record_trace`.
- `explain` called every function that came through NumPy "adapted".
