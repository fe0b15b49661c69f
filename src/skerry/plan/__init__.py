"""The cheapest legal way to run one operation: its steps, its bytes and its peak.

Pure: a plan depends on shapes, dtypes, layouts and the mesh's shape, and on nothing else.
The names here are those that a rule is written with. Those for its kernel are in `kernel`.
"""

from skerry.plan.builder import PlanBuilder
from skerry.plan.movement import resolved
from skerry.plan.operation import Labels, Operands, Operation, common_shape, rule
from skerry.plan.plans import Offer, Plan
from skerry.plan.policy import Policy
