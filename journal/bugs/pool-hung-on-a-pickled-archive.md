# A forked pool hung on a pickled archive

Kind: hang. State: fixed.

Found by a model tester who wrote none of the library.

## How it showed, and why

`Pool().map` over selections of an opened archive never ended. Unpickling opens the file on the default mesh, which in a forked child is the parent's and refuses. A pool unpickles a task outside its `try`, so the task was lost.

## The fix

In a process of `multiprocessing`'s, an array that cannot be opened unpickles as a stand-in, and any use of that raises the error. The pool then passes it on. It costs nothing.
An unpickled array also keeps its byte order now, which it used to lose.

## Tests

`pool_that_is_given_selections_of_an_archive_ends`, and `test_so_is_a_byte_order`.
