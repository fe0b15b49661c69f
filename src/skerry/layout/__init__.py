"""Where an array's elements lie on a mesh. Pure geometry: no data, no costs."""

from skerry.layout.dims import Dim, Factor
from skerry.layout.layout import Layout, Spec
from skerry.layout.monoids import MONOID_OF, MONOIDS
from skerry.layout.overlap import DimMap, Segment
from skerry.layout.placements import Partial, Placement, Replicate, Shard
