"""A dry run's block must be told of the files that pandas has Arrow open for writing."""

import os
from typing import Any

from skerry.api.adapters.wrapping import Function, wraps
from skerry.driver import dry_run


@wraps("pandas:DataFrame.to_parquet", always=True)
def _to_parquet(original: Function, self: Any, path: Any = None, *args: Any, **kwargs: Any) -> Any:
    if isinstance(path, (str, os.PathLike)):
        dry_run.check_opening(os.path.expanduser(path))
    return original(self, path, *args, **kwargs)
