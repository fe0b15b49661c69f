# Options that are set in an installed package do not reach the workers

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](../readings/shipping-fixes.md).

## How it showed

A module called `scipy.special.seterr` or `zarr.config.set` as it was imported, and its function then ran with the
defaults. That was right at 212931b. An option that the script set never arrived.

## Cause

Workers [stopped importing modules for their effects](module-run-again.md). The first fix guessed from a module's source which
lines set options, and ran those. It could not see the script, nor the order of two modules' lines.

## Fix

[State is carried, and lines are not replayed](../state-not-lines.md). That also brings what the script sets, and a changed
constant now takes effect where it was refused. A cache that the setter empties is put aside on a worker while the setting holds, as it
gave answers for the old one, and an option that is given a default when first needed is no longer taken for a flag.

What a compiled library keeps for itself cannot be read. If a module sets that, workers import the module, and if the script does,
the function is refused. The script's line is known only by a name such as `set_gain`. Refusing for every call whose result is
thrown away would stop scripts that save a file or warm a cache. Comparing the library's memory does not work, as it holds addresses
and counts.

So a function that may call compiled code which we do not know is also tried on made-up data, by the driver and by each worker, and is refused if the results
differ by more than 1e-4 of the largest, plus 1e-6 (`ops/shipping/samples.py`). The data come at eight scales, from -2,000 to 20,000, and each is compared if it works. A difference is let pass if a file that the function read has changed since. So is one that goes away in any of 20 more tries, within 5 s: a bootstrap's yes or no
could repeat itself on the driver by chance, and one was refused in 10 runs of 12. Each try is in a fork that can write no file, run no program and reach no server, and
has 5 s and 1 GiB. Nothing is compared if the function fails there, does not repeat itself in one fork and in another, or magnifies a change in the last bits.
Nor is it in a dry run, or while another of the script's threads may be computing, since a fork hangs if one is inside OpenBLAS.

That leaves those functions, `local_map` and registered kernels, and a setting that matters only to other data than the sample. No fix is possible for that: the setting
cannot be read, and only the driver's process has it, so the driver would have to compute every block. Refusing all unknown compiled code would stop work that is right.
We measured whether a library's variables could be compared instead. With nothing set, and all that looks like an address left out, 55 words of the C library's differed between the driver and a worker, and 22 of Arrow's.
Nothing tells those from a setting, so comparing would refuse every function, and copying them would give a worker the driver's counts and descriptors. A setting on the heap is not among them at all.
More samples, or real blocks as samples, would only narrow the range that is missed. No fix is left to try.

An object that a package makes when first needed is changed on a worker as soon as it has been made. The maker's lines are traced, so that holds even if it goes straight on to use the object.
It may be kept by a module, a class, another object or a closure. A maker is a function that tests or returns it. One that makes it from its arguments counts only if a module or a class hands it out. A function that has arguments is taken to do so if it assigns from any local variable. The change waits for the end of its `if`, or for a `return`.
At first any function that assigned to it counted, and the change came on the next line. Defaults that were loaded after that line then undid the script's setting, and an object that the
user's function had set up for itself was given the driver's old values. Both had been right before.
A number that a package's code only ever resets to another constant is a setting, and no longer taken for a flag.

A singleton that a metaclass or a decorator keeps, in a variable or in a dict by its class, is changed as soon as its maker returns, whatever the arguments (`ops/shipping/singletons.py`). The script's function would
get the script's object too. That holds only if the maker asks nothing but whether it has the object, and does nothing to one that it has, and if no other code that is reached names the place, as that could empty it.
Whatever its code writes together with something that cannot be sent stays behind too, as a path or an index may say that a file has been loaded.

These rules go by the shape of code, and will miss some. So a function is also tried on made-up data if it reaches a package that is not well known, and any of that package's numbers, strings
or objects stay behind, or an array that is too large to be sent. A setting in a singleton whose maker does more than the above is refused in that way, if the sample shows it. A copy of the object would skip its constructor.
We tried changing such a singleton all the same, when its maker first returns. That gave `Options().n` the script's value, but it also gave that to `Options(fresh=True).n`, which is right today.
A worker has no object yet, so both calls make one, and nothing shows which would have kept the script's. Calling the maker twice would not show it for one that is keyed by its arguments, and refusing
whenever the two objects differ would stop the fresh one. So that change was left out.
More shapes could be taught, one at a time, but no rule can tell every setting from a package's own state.
Memory that a function leaves unfilled has other contents in two of the driver's tries, so it is no longer taken for a result, which refused a sound function.

joblib's number of jobs and a changed named colour of Matplotlib's are not sent. A function that uses Matplotlib is tried on made-up data, and so is one that uses joblib while that number is set.

The environment is read from the C library too, so what `os.putenv` or `setenv` has set is sent. So are the backends of SciPy's transforms, for which a script was refused.

Some settings were taken for the process's own, and stayed behind: a number named like `BASIN_ID`, a time in milliseconds, a number equal to the process's, a dict's entry
named like `sort_key`, and a path to another of the package's files. The tests for handles, addresses and credentials are now narrower, and a worker finds such a file in its own installation.

## Cost

See [the design](../state-not-lines.md). Applying a function that calls Arrow took 0.2 to 0.4 s on a busy machine, and its first read 0.14 s. At 212931b they took 0.002 and 0.006 s.
A slow function can hold its application up for 10 s. Such a function is refused if it is meant to differ on a worker, as by the machine's name.
That cannot be told from a lost setting, and the message points to `local_map`. The further scales take up to 0.5 s of the processor and one more call in each try.
With them, applying a function that holds a DataFrame took 0.3 s where it took 0.15, and its first read 0.13 s where it took 0.06. One of a package that is newly tried gains 0.3 to 0.5 s.
That is paid at each application, so 200 in a loop take some 100 s more. On a busy machine, a fitted model of scikit-learn's went from 0.14 to 0.6 s, a fit by statsmodels from 0.13 to 0.7 s,
and a compiled Numba function that uses a module's constant, or a dict of a class with its own `__setattr__`, from 0.03 to 0.5 s. A refusal comes up to 5 s later for the further tries.
Functions of NumPy, SciPy, gsw and xarray alone are not tried.

## Tests

`tests/api/test_options_set_at_import.py`, `test_state_of_packages.py` and `test_hidden_state.py`. `tests/shipping/cases_settings.py`:
`option_that_the_script_sets_in_c_holds_on_workers`, `option_that_a_later_import_sets_again_is_the_drivers`, 
`setting_that_the_script_makes_in_c_by_any_name_holds`, `setting_in_c_that_matters_only_to_real_data_holds`,
`option_of_an_object_that_a_package_makes_for_its_own_use_holds`, `option_of_a_singleton_that_takes_arguments_holds`,
`option_of_a_singleton_that_a_metaclass_keeps_holds`, `option_that_is_set_to_a_large_array_is_not_ignored`, `joblibs_number_of_jobs_is_tried_on_a_sample`, and as known bugs, `joblibs_number_of_jobs_holds`, `named_colour_that_the_script_changes_holds`, `setting_in_c_that_matters_only_to_a_narrow_range_holds` and `option_of_a_singleton_that_can_be_made_again_holds`. `tests/api/test_samples.py`, `test_singletons.py`, `test_patches_and_aliases.py`.

## How it was closed

[A package's state is no longer copied](../declared-imports.md). An undeclared package is refused, and a declared one gets its state from `setup`. The scenarios are now in `tests/api/shipping/states_of_packages.py`. [One remainder](insides-of-a-listed-package.md) has its own entry.
