"""Every public function, gathered into what `sk` is: NumPy's namespace, and the Array API's."""

# `import X as X` tells a type checker that X is exported. It also sees what each section imports,
# and some of those names clash.
# mypy: disable-error-code="assignment, no-redef"

import inspect as _inspect

import numpy as _np

from skerry.api import fft as fft
from skerry.api import lib as lib
from skerry.api import linalg as linalg
from skerry.api import protocols, sparse, times
from skerry.api import random as random
from skerry.api.array import Array as Array
from skerry.api.black_boxes import *
from skerry.api.blocks import *
from skerry.api.files import *
from skerry.api.functions.applying import *
from skerry.api.functions.averages import *
from skerry.api.functions.calculus import *
from skerry.api.functions.comparing import *
from skerry.api.functions.creation import *
from skerry.api.functions.dtypes import *
from skerry.api.functions.dtypes import __array_namespace_info__
from skerry.api.functions.editing import *
from skerry.api.functions.elementwise import *
from skerry.api.functions.histograms import *
from skerry.api.functions.making import *
from skerry.api.functions.manipulation import *
from skerry.api.functions.padding import *
from skerry.api.functions.polynomials import *
from skerry.api.functions.products import *
from skerry.api.functions.quantiles import *
from skerry.api.functions.registering import *
from skerry.api.functions.sharing import *
from skerry.api.functions.sorting import *
from skerry.api.functions.statistics import *
from skerry.api.functions.subscripts import *
from skerry.api.functions.taking import *
from skerry.api.placing import *
from skerry.api.storage import *
from skerry.driver.mesh import Mesh as Mesh
from skerry.errors import MeshError as MeshError
from skerry.errors import PlanError as PlanError
from skerry.errors import StoreError as StoreError
from skerry.errors import UpperBoundWarning as UpperBoundWarning
from skerry.layout import Partial as Partial
from skerry.layout import Replicate as Replicate
from skerry.layout import Shard as Shard

__array_api_version__ = "2024.12"

# Importing a section binds its name here too. Of those, only the namespaces are public.
_names = [name for name, x in globals().items() if name[0] != "_" and not _inspect.ismodule(x)]
_names += ["fft", "lib", "linalg", "random", "__array_namespace_info__", "__array_api_version__"]
globals()["__all__"] = _names  # not assigned by name, which would hide them all from type checkers

protocols.stand_in_for(_np, globals())
protocols.stand_in_for(_np.linalg, vars(linalg))
protocols.stand_in_for(_np.fft, vars(fft))
protocols.stand_in_for(_np.lib.stride_tricks, vars(lib.stride_tricks))
protocols.describe(vars(random), _np.random, "numpy.random")
protocols.describe(dict(vars(random.Generator)), _np.random.Generator, "numpy.random.Generator")
