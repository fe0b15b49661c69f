"""A dry run's block must be told of the files that pandas has Arrow open for writing."""

import os
from typing import Any
from urllib.parse import unquote, urlsplit

from skerry.integrations.wrapping import Function, report_opening, wraps


@wraps("pandas:DataFrame.to_parquet", always=True)
def _to_parquet(original: Function, self: Any, path: Any = None, *args: Any, **kwargs: Any) -> Any:
    if isinstance(path, (str, os.PathLike)):
        name = os.fsdecode(path)
        name = unquote(urlsplit(name).path) if name.startswith("file:") else name
        report_opening(os.path.expanduser(name), writes=True)
    return original(self, path, *args, **kwargs)
