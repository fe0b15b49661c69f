"""What a function would do, found by running it on stand-ins for its arrays and their mesh."""

from skerry.diagnostics.explaining.report import Explanation
from skerry.diagnostics.explaining.running import explain
