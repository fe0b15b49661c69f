"""Who chose the lengths of a dimension's chunks. See `api.chunks`.

They reach the workers with a function of blocks, and a worker must not import the interface.
"""


class Unchosen(tuple[int, ...]):
    """Lengths that the user did not choose, such as those of a file's chunks."""


class Guessed(Unchosen):
    """Lengths that Dask might have cut otherwise. If empty, the dimension has no chunks."""
