"""What analysts call: `Array`, and the Array API namespace, in files named for its sections."""

# A type checker also sees what each section imports, and some of those names clash.
# mypy: disable-error-code="assignment, no-redef"

import numpy as _np

from skerry.api import docstrings, fft, lib, linalg, random
from skerry.api.array import Array
from skerry.api.blocks import *
from skerry.api.extras import *
from skerry.api.files import *
from skerry.api.indexing.taking import *
from skerry.api.ordering.histograms import *
from skerry.api.ordering.lookups import *
from skerry.api.ordering.quantiles import *
from skerry.api.ordering.searching import *
from skerry.api.ordering.sets import *
from skerry.api.ordering.sorting import *
from skerry.api.protocols import functions as _functions
from skerry.api.spmd import *
from skerry.api.standard.creation import *
from skerry.api.standard.dtypes import *
from skerry.api.standard.elementwise import *
from skerry.api.standard.inspection import __array_namespace_info__
from skerry.api.standard.manipulation import *
from skerry.api.standard.products import *
from skerry.api.standard.ranges import *
from skerry.api.standard.repeating import *
from skerry.api.standard.statistics import *
from skerry.api.storage import *
from skerry.driver.mesh import Mesh
from skerry.errors import MeshError, PlanError, StoreError, UpperBoundWarning
from skerry.layout import Partial, Replicate, Shard

__array_api_version__ = "2024.12"

# Importing a section binds its name here too. Of those, only the namespaces are public.
globals()["__all__"] = [  # not assigned by name, which would hide them all from type checkers
    *(
        name
        for name, x in dict(globals()).items()
        if name[0] != "_" and type(x) is not type(linalg)
    ),
    *("fft", "lib", "linalg", "random"),
    "__array_namespace_info__",
    "__array_api_version__",
]

docstrings.describe(globals(), _np, "numpy")
docstrings.describe(vars(linalg), _np.linalg, "numpy.linalg")
docstrings.describe(vars(fft), _np.fft, "numpy.fft")
docstrings.describe(vars(random), _np.random, "numpy.random")
docstrings.describe(dict(vars(random.Generator)), _np.random.Generator, "numpy.random.Generator")

_functions.accept_numpys_arguments(globals(), _np)
_functions.accept_numpys_arguments(vars(linalg), _np.linalg)
_functions.accept_numpys_arguments(vars(fft), _np.fft)
