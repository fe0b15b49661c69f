# Reading the driver

After [NumPy's functions](the-functions.md), a newcomer read the driver's program, stream, special operations,
transfers and recovery, with `rules/`, `worker/spmd` and most of `plan/`, `layout/` and `worker/`. The aim was what
[random programs](../random-programs.md) do not draw. Each mend has a test on workers that fails without it.

| What | Why |
|---|---|
| **A read could give zeros in place of an error**, such as a singular matrix. `nonzero` found nothing, and `local_map` failed the mesh | A worker reported a fault only if the read was last in its batch. A formula whose operands were dropped is stored after it |
| **`apply_along_axis(model.method, ...)` froze the globals of the user's class**, on the driver too, so a changed setting was ignored from then on | The driver tried the function by unpickling it, and cloudpickle then overwrites the methods of the class that it came from. The driver now calls the original |
| **`map_overlap` of arrays from two meshes used some other array** | A value is only a number to the workers. `emit` now refuses another mesh's |
| An index or a mask from a mesh of another shape failed that mesh | It was moved to one of our layouts before the meshes were compared |
| A thin product had other last bits after a `release()`, if its operand was a reshape or a `concat` of transposed data | Such a shard could stay transposed in memory, and a checkpoint comes back in C order. Now only views may. The copy was in the books already |
| Other threads had the wrong default mesh after one was entered twice | The outer entry was removed, and not the inner |

**These held.** About 4,600 operations on explicit partials of every monoid, in ten dtypes, on meshes of 2x1x2, 1x3 and
1x1, agreed with NumPy, with donations under views. Those read again after a kill or a release were unchanged. None of 33
calls saw a later change to a NumPy argument.

## Left

- An array that carries an `OSError` from a user's function makes `recover()` refuse, as if a file had gone, and
  `release()` return False.
- `linspace`, `pad`, `quantile` and `histogram` accept a small argument from another mesh. They read it without that
  mesh's lock, which would matter if another thread were using it. That was seen by reading alone.
- So was this: a view of transposed data that is over 200 views deep is checkpointed, and comes back in C order.
- The function that the driver tries out is the user's own, so its side effects show there, once.
