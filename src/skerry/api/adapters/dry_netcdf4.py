"""A dry run's block must be told of the files that netCDF4 opens for writing."""

from typing import Any

from skerry.api.adapters.wrapping import Function, wraps
from skerry.driver import dry_run


@wraps("netCDF4:Dataset.__init__", always=True)
def _open(original: Function, /, *args: Any, **kwargs: Any) -> None:
    given = dict(zip(("self", "filename", "mode"), args, strict=False)) | kwargs
    if given.get("mode", "r") not in ("r", "rs"):
        dry_run.check_opening(given.get("filename"))
    original(*args, **kwargs)
