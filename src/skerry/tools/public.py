"""The tools that `skerry` exports."""

from skerry.tools.explaining import Explanation, explain
from skerry.tools.limits import movement_limit
from skerry.tools.tracing import record_trace

__all__ = ["Explanation", "explain", "movement_limit", "record_trace"]
