"""A dry run's block must be told of the files that Arrow's Parquet writer opens."""

from typing import Any

from skerry.integrations.for_arrow import local_path
from skerry.integrations.wrapping import Function, report_opening, wraps


@wraps("pyarrow.parquet:ParquetWriter.__init__", always=True)
def _open(
    original: Function,
    self: Any,
    where: Any,
    schema: Any,
    filesystem: Any = None,
    *args: Any,
    **kwargs: Any,
) -> None:
    report_opening(local_path(where, filesystem), writes=True)
    original(self, where, schema, filesystem, *args, **kwargs)
