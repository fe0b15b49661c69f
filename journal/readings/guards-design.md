# Trying to break the guards on shipped state

We read `guards`, `memos`, `harmless`, `rehearsals`, `settings` and `natives` in `ops/shipping`, and the worker's `rechecking`.
The five cases that were open all failed at 212931b too.

## What broke

| | |
|---|---|
| A cached call that appended to its module's list was made again, on a list that had arrived with the row | [Fixed](../bugs/set-up-on-first-use.md) |
| A cached call that loaded a library by `ctypes`, and gave its status, was skipped. That was right at 212931b | [Fixed](../bugs/set-up-on-first-use.md) |
| An import that only read from a server was refused | [Allowed](../bugs/lines-before-an-option-run-again.md) for HTTP and OPeNDAP |
| An import went another way in its rehearsal, for want of its server | [Fixed if the driver has imported it](../bugs/module-run-again.md) |
| An option in an object that is made when first needed was lost | [Fixed](../bugs/set-up-on-first-use.md) |
| A setting in C, or a set-up behind a flag, was lost | [Refused if a sample shows it](../bugs/options-set-at-import.md) |
| A line changed between two reads that cut other blocks | [Refused after small reads](../bugs/element-read-twice.md) |

`guards` was read, and not attacked with new programs. It goes by the shape of code, so a private table that only guarded functions write to is taken for a note.
An object that is made when first needed is changed only once a function of its module or class has returned it, so not if that function has a closure.
Reading over the network was tried on loopback, without TLS or a name server.

## What held

Before these fixes we ran the gallery's cells, the three examples, and the main job at its small size, which was within 6e-15 of NumPy. Its 13 variations fit at 3 TB.
Fifteen of Pangeo's analyses, on archives of 0.25 GiB, gave Dask's answers within their memory. Four spilled more than they need, with 16 MiB for each worker.
Dask did not finish the sixteenth, and the last of the fifteen may have run with some of the fixes.

## The tests that were changed

`test_a_module_that_workers_import_sees_the_packages_that_it_uses_and_no_more` has a function that is meant to differ between the driver and a worker, which a sample
now refuses. It differs only for the real data now, and checks the same. No case's body was changed.

Another model read the change to `test_a_module_that_workers_import_sees_the_packages_that_it_uses_and_no_more`. Its data are ones, so it asserts what it did.
