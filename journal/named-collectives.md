# Collectives in loops and branches have names

## The problem

Two ranks that went through one loop in different orders [mixed up a total and a count](bugs/collectives-swapped-in-a-loop.md), with no error. MPI does the same.
Swaps between lines were found by 155 lines that read bytecode, to tell a swap from ranks that take turns as a root. Python 3.12, 3.13 and 3.14 each needed a special case, and it could not see a loop.

## Options

| Option | Why not |
|---|---|
| Compare the loop's variable | It reads the caller's locals, and refuses a ring in which each rank begins with its own part |
| A name for every collective after the first | It reads no frames at all, but `all_reduce(total) / all_reduce(count)` is too ordinary to need an argument |
| Names that may repeat | `name="part"` in the faulty loop passes, and the mean is wrong again |
| A unique name for every repeated call, and no branches without one | Safe, but a loop with three collectives needs three different tuples, and one `if` around a single collective breaks |
| **A name, and the site of the call** | Chosen |

Calls are alike if they have one kind, axis, options, dtype and name. Members must agree on those. Alike calls are allowed only if each has a site of its own, at which all members are.
So any two collectives of a run differ in something that their members have compared, and no swap can pass. `name=step` serves every line of a time loop.

A site is the source position of each of the user's running functions. The instruction's offset would not do, since the compiler repeats the test of a `while` loop.
A function that calls itself counts once, or each turn of a recursion would pass for a new site.

## Cost

A loop needs `name=`, though most loops do have one order on every rank. Each name is kept until the function returns.
A rank that chooses another operand for the same call is still believed, since that is how a broadcast is written.
