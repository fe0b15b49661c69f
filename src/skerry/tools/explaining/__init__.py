"""What a function would do, found by running it on stand-ins for its arrays and their mesh."""

from skerry.tools.explaining.report import Explanation
from skerry.tools.explaining.running import explain
