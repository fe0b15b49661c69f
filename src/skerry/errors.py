"""The library's own errors, divided by what the caller should conclude.

Bad arguments raise what NumPy raises.
"""


class MeshError(RuntimeError):
    """A worker was lost or failed, or the mesh is closed. It returns no array until recovered."""

    lasting = False  # the user's own code on the mesh caused it, so it would happen again


def misuse(message: str) -> MeshError:
    error = MeshError(message)
    error.lasting = True
    return error


class Cancelled(BaseException):
    """Unwinds work that has been cancelled. It is no `Exception`, so that handlers of failures let
    it pass. It never reaches the user, who gets `concurrent.futures.CancelledError`."""

    has_escaped = False  # It has come out of a user's function, or an error in its place has.


class Unwinding(BaseException):
    """Carries a failure of the mesh out of other people's code, or the error of a signal's handler
    out of ours. Handlers of failures mostly let it pass, and the user gets the error itself."""


class PlanError(RuntimeError):
    """An operation was refused before it ran. The mesh and its arrays are still usable."""


class StoreError(OSError):
    """A save or a load cannot be trusted. Nothing that was saved earlier has been harmed."""

    is_of_spill = False  # A machine's own disk is full or faulty, and no source is to blame.
    is_agreed = False  # All the ranks that work together raise it, so none is left waiting.


class DiskAwayError(StoreError):
    """A disk did not answer, or had no room for spill. Reading the array again tries it again."""


class DamagedFileError(StoreError):
    """A file is as it was when it was opened, and a chunk of it cannot be decoded."""


class UpperBoundWarning(UserWarning):
    """A dry run met a shape that depends on the data, and went on with the largest it can be."""


class NotSavedError(StoreError, FileNotFoundError):
    """The store is sure that nothing is saved under this name."""
