"""netCDF4 opens files in C, and dry runs must hear of that."""

from typing import Any

from skerry.integrations.wrapping import Function, report_opening, wraps


@wraps("netCDF4:Dataset.__init__", always=True)
def _open(original: Function, /, *args: Any, **kwargs: Any) -> None:
    given = dict(zip(("self", "filename", "mode"), args, strict=False)) | kwargs
    report_opening(given.get("filename"), writes=given.get("mode", "r") not in ("r", "rs"))
    original(*args, **kwargs)
