"""Which packages a worker may import for a user's function: the listed and the declared ones."""

import sys
from collections.abc import Iterable
from typing import NamedTuple, Self

from skerry.errors import PlanError
from skerry.shipping.pickling.owners import attributes_of, package_of

# A package belongs here only once `option_table` has each of its documented settings that can
# change a result.
TESTED = frozenset(
    """
    cartopy cf_xarray cftime climpred dask datashader distributed flox fsspec gcm_filters gsw
    h5netcdf h5py icechunk joblib matplotlib metpy netCDF4 numba numbagg numcodecs numpy obstore
    pandas pint pint_xarray pyproj rasterio regionmask scipy shapely skerry skimage sklearn sparse
    statsmodels utide uxarray xarray xarray_regrid xclim xeofs xesmf xgcm xrft xsdba xskillscore
    zarr
    """.split()  # noqa: SIM905
)
# The tested packages require these. A test compares the list with their metadata.
_REQUIRED = """
    PIL _cffi_backend _polars_runtime_32 _yaml affine annotated_doc annotated_types antimeridian
    attr attrs boltons certifi cffi charset_normalizer click click_plugins cligj cloudpickle
    colorcet contourpy cryptography cycler dateutil docstring_parser donfig esmpy filelock flexcache
    flexparser fontTools formulaic geopandas google_crc32c idna imageio importlib_metadata
    interface_meta jinja2 jsonpickle kiwisolver lazy_importer lazy_loader llvmlite locket
    markdown_it markupsafe mdurl mpl_toolkits msgpack msgspec multipledispatch narwhals networkx
    numpy_groupies packaging param partd patsy platformdirs polars pooch properscoring psutil
    pyarrow pycparser pyct pydantic pydantic_core pygments pylab pyogrio pyparsing pytz requests
    rich shapefile shellingham six sortedcontainers tblib threadpoolctl tifffile tlz toolz tornado
    tqdm traitlets typer typing_extensions typing_inspection tzdata urllib3 wrapt xhistogram yamale
    yaml zict zipp
    """.split()  # noqa: SIM905
# These run the user's code, and may put their own names in it, as pytest does in an `assert`.
_RUNNERS = "IPython", "_pytest", "mpi4py", "pytest", "ray"
# xarray and pandas compute in another way if one of these is installed, so a worker must have each
# just if the script has.
ACCELERATORS = "bottleneck", "flox", "numbagg", "numexpr", "opt_einsum", "pyarrow"
LISTED = TESTED.union(_REQUIRED, _RUNNERS, ACCELERATORS, sys.stdlib_module_names)


class Undeclared(PlanError):
    """A pickle names a package that is neither listed nor declared."""


class Declared(NamedTuple):
    """The modules in a mesh's `imports=`. Each declares the whole of its package."""

    modules: tuple[str, ...] = ()
    setups: tuple[bytes, ...] = ()  # the snapshots of those that `add_imports` has been given
    is_pure: bool | None = None  # the mesh's `pure=`

    @classmethod
    def of(cls, imports: Iterable[str], is_pure: bool | None = None) -> Self:
        if not isinstance(is_pure, bool | None):
            raise TypeError(f"pure must be True, False or None; got {is_pure!r}")
        is_list = isinstance(imports, Iterable) and not isinstance(imports, str)
        names = tuple(imports) if is_list else ()
        if not (is_list and all(isinstance(name, str) for name in names)):
            raise TypeError(f'imports must be a list of names, such as ["xesmf"]; got {imports!r}')
        for name in names:
            if name == "__main__":
                raise ValueError("the script cannot be in imports. Move what it holds to a module")
            if not all(map(str.isidentifier, name.split("."))):
                raise ValueError(f"imports takes names as `import` spells them; got {name!r}")
        return cls(names, is_pure=is_pure)

    def covers(self, module: object) -> bool:
        return package_of(module) in map(package_of, self.modules)

    def allows(self, module: str) -> bool:
        """Some of Cython's modules are also known by a short name, without their package's."""
        full = getattr(attributes_of(module).get("__spec__"), "name", module)
        return any(package_of(x) in LISTED or self.covers(x) for x in (module, full))

    def advice(self, packages: Iterable[str]) -> str:
        names = ", ".join(f'"{x}"' for x in dict.fromkeys([*self.modules, *packages]))
        return (
            f"Open the mesh as sk.Mesh(..., imports=[{names}]), or call mesh.add_imports({names}), "
            f"and each worker will import that afresh. If the script changes its state, also pass "
            f"a function that does so as setup="
        )

    def refusal(self, module: str) -> str:
        package = package_of(module)
        return f"it uses {package}, which has not been declared. {self.advice([package])}"
