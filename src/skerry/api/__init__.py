"""What analysts call: `Array`, and the Array API namespace, in files named for its sections."""

from skerry.api import fft, lib, linalg, random
from skerry.api.array import Array
from skerry.api.creation import *
from skerry.api.dtypes import *
from skerry.api.elementwise import *
from skerry.api.extras import *
from skerry.api.files import *
from skerry.api.histograms import *
from skerry.api.inspection import __array_namespace_info__
from skerry.api.lookups import *
from skerry.api.manipulation import *
from skerry.api.products import *
from skerry.api.quantiles import *
from skerry.api.repeating import *
from skerry.api.searching import *
from skerry.api.sets import *
from skerry.api.sorting import *
from skerry.api.spmd import *
from skerry.api.statistics import *
from skerry.api.storage import *
from skerry.api.taking import *
from skerry.driver.mesh import Mesh
from skerry.errors import MeshError, PlanError, StoreError, UpperBoundWarning
from skerry.layout import Partial, Replicate, Shard

__array_api_version__ = "2024.12"

# Importing a section binds its name here too. Of those, only the namespaces are public.
__all__ = [
    *(
        name
        for name, x in dict(globals()).items()
        if name[0] != "_" and type(x) is not type(linalg)
    ),
    *("fft", "lib", "linalg", "random"),
    "__array_namespace_info__",
    "__array_api_version__",
]
