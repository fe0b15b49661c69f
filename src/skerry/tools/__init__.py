"""Seeing into arrays, plans and running meshes. Nothing here is needed to compute."""

from skerry.tools.explaining import Explanation, explain
from skerry.tools.limits import movement_limit
from skerry.tools.tracing import record_trace

__all__ = ["Explanation", "explain", "movement_limit", "record_trace"]
