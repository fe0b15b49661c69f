"""Refusing NumPy's own `shuffle`, which swaps rows through views and so would lose some.

No protocol passes that call on to us. But it asks for the array's length and then warns, before it
has written anything, and a warning can be made an error.
"""

import re
import warnings

# The warning gives only the type's name, and Dask's and JAX's arrays are called `Array` too.
TYPE_NAME = "skerry.Array"
_WARNING = f"you are shuffling a '{TYPE_NAME}' object"
_FILTER = "error", re.compile(_WARNING, re.IGNORECASE), UserWarning, None, 0


def refuse_numpys_shuffle() -> None:
    """The filter must be the first, as a script may have silenced every warning since."""
    if list(warnings.filters[:1]) != [_FILTER]:
        warnings.filterwarnings("error", _WARNING, UserWarning)
