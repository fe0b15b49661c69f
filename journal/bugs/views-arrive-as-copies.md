# A function's work array and its view are two arrays on a worker

Kind: wrong. State: fixed.

Found by the reader who wrote [this review](../readings/shipping-again.md).

## How it showed

With `inner = padded[1:-1]` outside it, a function that filled `inner` and then read `padded` gave zeros. `fill is np.nan` was false for a default of `np.nan`. An array lost its
subclass's attributes and its hard mask. An object with `self.__dict__ = self`, and a module loaded from a path, did not see their own changes. All were so at 212931b too.

## Cause

A pickle keeps none of these.

## Fix

Arrays that the user's functions, classes, modules and objects hold, also in collections of up to 100, are sent as views of one buffer if they share an element (`ops/shipping/views.py`).
Those inside an installed package's objects are not, as pandas shares memory only until a write. NumPy's NaN and `math`'s go by name, any other stays one object, and the rest is put back as it is loaded.

Three more were seen then and fixed later. A dict that was given to `exec` arrives as the globals of the functions made in it, where each had a copy. A strided part of a transposed array keeps its order
in memory, which `ravel("K")` shows. An exception that a function holds is made without its constructor, which formatted the message twice; one that a function raises always was.
At first a flipped, transposed array arrived as a whole one in Fortran's order, so `ravel("A")` was wrong, and an `OSError` whose constructor sets `errno` itself lost it. That one is made by its constructor again.
A function that a module had made by `exec` has no `__module__`, for which a script's function that held it was refused, though it ran at 212931b. It goes by value now.
Asking whether a broadcast grid could be written to gave a warning, so under `-W error` the first fix refused a function that held one. It also failed for an array whose class forbids `setattr`.

Loading also runs a class's own `__new__`, `__setitem__` and the like a second time, so a subclass of `float` that converts units was converted twice. Skipping those would break classes
that count on them, so such a function is [tried on made-up data](options-set-at-import.md), with the gaps of that.

## Cost

Such a function is pickled twice. A worker takes the pages that the views touch, which for a column of a table can be as many as the table has.
A function that holds a million NaNs or different words, as Python objects, takes 2.3 s to apply and read where it took 0.6 or 0.9. The NaNs at first took 15 s.
Python 3.12 never frees a word that has been interned. Each strided part of a transposed array takes at least a page on a worker, and 50,000 small ones took 3.5 s where they took 0.7.

## Tests

`tests/api/test_patches_and_aliases.py`. `tests/api/test_shipping.py`: `test_a_function_that_a_module_has_made_by_exec_is_sent`, `test_a_list_of_nans_is_sent_nearly_as_fast_as_one_of_numbers`. `tests/api/test_samples.py`: `test_an_object_that_loading_would_change_is_noticed`.
