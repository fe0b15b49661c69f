"""`dask.compute` and `dask.persist` would hand back anything that is not Dask's as it is."""

from typing import Any

from skerry.api.array import caller
from skerry.driver.program import sites
from skerry.integrations.wrapping import Function, mesh_of, wraps


@wraps("dask:compute", "dask:persist")
def _each(original: Function, /, *args: Any, **options: Any) -> Any:
    """A package calls these to cut Dask's graph short, often on large arrays. Those stay put."""

    def visit(x: Any) -> Any:
        if type(x) in (list, tuple):
            return type(x)(map(visit, x))
        if type(x) is dict:
            return {key: visit(item) for key, item in x.items()}
        return getattr(x, original.__name__)() if mesh_of(x) else x

    is_package = sites.is_library(caller().f_code.co_filename)
    return original(*(args if is_package else visit(args)), **options)
