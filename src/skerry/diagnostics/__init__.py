"""Seeing into arrays, plans and running meshes. Nothing here is needed to compute."""

from skerry.diagnostics.explaining import Explanation, explain
from skerry.diagnostics.limits import movement_limit
from skerry.diagnostics.tracing import record_trace

__all__ = ["Explanation", "explain", "movement_limit", "record_trace"]
