# A test's function read half of the file that its twin was writing

Kind: test. State: fixed.

Found by CI, once in five full runs: `test_it_may_make_that_on_another_worker[cached]` raised `EOFError: No data left in file`.

The test's function loads `made.npy`, and saves it if it is missing. With `pure=False` both workers run it on all of their rows at once, so one could open the file after the other had created it and before it had written to it. Skerry rightly passed the function's own error on. While the function was lazy, only one worker ran it at a time.

The function now writes under another name and renames. The assertions are unchanged.
