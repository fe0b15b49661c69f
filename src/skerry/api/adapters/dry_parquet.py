"""A dry run's block must be told of the files that Arrow's Parquet writer opens."""

from typing import Any

from skerry.api.adapters.wrapping import Function, wraps
from skerry.driver import dry_run


@wraps("pyarrow.parquet:ParquetWriter.__init__", always=True)
def _open(original: Function, self: Any, where: Any, *args: Any, **kwargs: Any) -> None:
    dry_run.check_opening(where)
    original(self, where, *args, **kwargs)
