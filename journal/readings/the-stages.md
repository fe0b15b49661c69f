# Reading the stages

A newcomer read the pending graph, its passes, recovery and the workers' stages as soon as they had landed, tried what
looked doubtful, and wrote random programs for them. Each fix has a test that fails without it.

| What | Why | Found by |
|---|---|---|
| **A sum gave only its first tile's part**, when memory was short | A reduction that its readers were to compute became a lazy operand, and a reader runs one tile for each box. It is now stored, and `Stage` refuses the other form | One random program with a tight limit |
| **`copysign(x, nan)` and `copysign(x, -nan)` were run as one**, and `x < 10**5000` raised | Scalars were compared by `repr`. They are now compared by their bytes | Reading |
| **A checkpoint changed the last bits of `x.T.copy() @ w`** | It forgot that the array was a view, so the copy shared it and still counted as transposed | Reading |
| The cuts of a slice of a copy of a file's window depended on whether the file was in memory | The same test for a view, of a window that was then a slice of a stored value | Reading |
| 800 chained rolls of a 600x600 array, with the shorter runs before them, had not finished after 40 s. Interleaving columns again and again raised `OverflowError` | Each shift of a view may double its patches. Past 1,024 an exchange now runs whole, and the rolls take 0.4 s | Reading |
| `median(roll(x, 1, 0), axis=1)` took a whole shard that nothing had counted. `x.T.reshape(n, -1).sum(0)` did so for every tile: 9.5 s for 62 MiB a worker, and now under 0.1 s | A kernel needs its operand as one block, so a view may be copied. Tiling ignored those copies, and could not follow a reshape that both merges and splits | Real memory against predicted, for 11 views under 9 readers |
| After a Ctrl-C just as digests arrived, every later read raised `KeyError` | The workers forgot the digests as they sent them | Reading |
| With `on_failure="recover"`, `wait` raised if a worker died while cancelled work was fetched again | Only a read was retried, and the fetch can also come before a batch that reads nothing | Random programs with cancellations and kills |

The times are from a busy machine. Counting the copies left the main job's schedule as it was, at three sizes. It has a cost:
`exp(roll(x, 1, 0)).T.reshape(-1)[::2].sum()` is no longer fused, and takes 124 MiB where it took 67.

## Tests that had stopped testing

A dropped array is never computed, and a load returns before it reads. To find the tests that this had emptied, the tests
of memory, movement, faults and files were run with a log of every line whose nodes were all dropped unrun.

- Four measured a result that they had dropped: the 3 TB dry run of the algorithms, JAX's resharding bug, the partial of
  99 MiB, and the live page's traffic. `store_speed.py` and `store_faults.py` timed a load that read nothing.
- The memory bound of `reshape` had always reshaped to the same shape. Once mended, it caught a first and wrong attempt at
  counting copies.
- The test of strides and halos had moved onto workers, which use NumPy until a loop is compiled, so it could miss the compiled
  loops. `tests/support/loops.py` now makes them wait for each loop, or never use one.
- `test_a_read_that_is_not_last_in_its_batch_is_asked_again` can no longer put anything after its read, as instructions keep
  the program's order. It still tests that the read is asked again.

## The random programs

`tests/support/programs/staged.py` rebinds a few arrays of one shape with rolls, pads, windows, assignments, reshapes and
reductions, and now and then a load, a file or a user's function. Each is checked against NumPy without fusion. It must then give
the same bits with tiles of 3 to 700 elements, short batches, reads, cancellations and kills, and with little memory, spilling or not.
The counted peak must be within the predicted one, and nothing may be left on the workers.

Beyond the first row of the table, they found no wrong answer. Writing over operands, deep halos and faults in a stage were the first suspects,
and were all sound.

## Left as it is

- With `spill=False`, a replay may not fit under the limit that the job itself kept to, since its batches end elsewhere. It is refused.
- Planning is quadratic in a chain of steps on a file that nothing has read yet: 1 s for 8,000 steps, and 10 s for 32,000.
- A loop of window assignments, such as `x[1:-1, 1:-1] = ...`, took about 25 ms a turn on a 600x600 array, against 2 ms with rolls.
- A Ctrl-C within the graph's counting can leak one array until the mesh closes. It never frees one early.
- An error in an array stays with it after `x[...] = 3` has replaced every element.
- A cancelled step's blanks are counted, so `peak_bytes` may then pass what was predicted.
- With a tiny `Policy.floor`, the counted peak may pass the predicted one by a few KiB, as memory is released in whole pages.
