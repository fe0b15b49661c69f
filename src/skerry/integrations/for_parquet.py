"""A dry run's block must be told of the files that Arrow's Parquet writer opens."""

from typing import Any

from skerry.integrations.wrapping import Function, report_opening, wraps


@wraps("pyarrow.parquet:ParquetWriter.__init__", always=True)
def _open(original: Function, self: Any, where: Any, *args: Any, **kwargs: Any) -> None:
    report_opening(where, writes=True)
    original(self, where, *args, **kwargs)
