# A compiled function with a lookup table is refused

Kind: promise. State: fixed.

Found by the reader who wrote [this review](../readings/shipping-again.md).

## How it showed

A Numba function read `table[int(t)] * constants.G` for temperatures within its table. It was refused for giving another result on a worker, as was one in C. Both ran at 8863be6.

## Cause

Such functions are now [tried on made-up data](options-set-at-import.md) from -2,000 to 20,000. Compiled code checks no index, so it reads what lies beyond the table. Those bytes are the same in each of the
driver's forks, and so pass for a result, but a worker has others.

## Fix

When a worker finds a difference, two further tries compile the user's Numba functions with their bounds checked. A scale at which an index is out of bounds is left out.
At first any agreement in those tries counted. That let stale machine code pass, and give a wrong answer, since compiling again took in a package's constant that the worker's own copy lacked.

What is left is C, Fortran, Numba's ufuncs and an array's `flat` in Numba, where nothing shows that a read was out of bounds. Filling unused memory does not reach what lies beside an old table. Going back to data near 1 alone would
let a setting such as a limit in C give wrong answers again, which is worse than a refusal. The message now says to keep the indices within the table.

A package's Numba function is not compiled again either, so it can be refused once a worker has compiled it. That now happens if it reads [another module's number](packages-numba-constant.md) and indexes a table that it is passed or makes,
or if the function also reaches [a list of the package's objects](reordered-list-not-sent.md). Both ran at 212931b and at e7555b1.

## Cost

Such a function is compiled once or twice more on each worker, in a fork, at each application. If that takes over 5 s, it is still refused.

## Tests

`tests/api/test_samples.py`: `test_what_numba_reads_past_the_end_of_a_table_is_no_result`, `test_stale_machine_code_is_noticed_though_compiling_it_again_would_agree`. `tests/shipping/cases_settings.py`, as known bugs: `table_that_c_reads_without_checking_the_index_is_no_setting`, `table_that_numba_reads_through_flat_is_no_setting` and `table_that_is_passed_to_a_packages_numba_function_is_no_setting`.

## How it was closed

[No function is judged on made-up data](../declared-imports.md) any more.
