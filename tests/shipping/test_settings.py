"""Each listed package's documented settings reach the workers as they were at the call.

The audit is off, so nothing but the table of settings can make these right. Each group is a script,
as most settings change their process for good.
"""

import json
import subprocess
import sys
from importlib.util import find_spec

import pytest

# A module, which is called `p`; a change; and an expression whose value that changes.
STANDARD = [
    ("decimal", "p.getcontext().prec = 3", "p.Decimal(1) / 3"),
    ("decimal", "p.DefaultContext.prec = 4", "p.Context().divide(1, 3)"),
    ("calendar", "p.setfirstweekday(6)", "p.monthcalendar(2020, 1)"),
    ("csv", "p.register_dialect('excel', delimiter=';')", "[*p.reader(['a;b'], 'excel')]"),
    ("csv", "p.register_dialect('bars', delimiter='|')", "sorted(p.list_dialects())"),
    ("csv", "p.field_size_limit(99)", "p.field_size_limit()"),
    (
        "codecs",
        "p.register_error('namereplace', lambda e: ('!', e.end))",
        "'é'.encode('ascii', 'namereplace')",
    ),
    ("locale", "p.setlocale(p.LC_MONETARY, 'C.UTF-8')", "p.setlocale(p.LC_MONETARY)"),
    ("time", "import os; os.environ['TZ'] = 'XYZ-5'; p.tzset()", "p.localtime(0)"),
    ("zoneinfo", "p.reset_tzpath(['/nowhere'])", "p.TZPATH"),
    ("sys", "p.setrecursionlimit(2345)", "p.getrecursionlimit()"),
    ("sys", "p.set_int_max_str_digits(0)", "len(str(10**5000))"),
    ("warnings", "p.filterwarnings('error', 'bad fit')", "p.warn('bad fit')"),
    (
        "sqlite3",
        "p.register_adapter(complex, lambda z: 3)",
        "p.connect(':memory:').execute('select ?', [1j]).fetchone()",
    ),
    (
        "ctypes",
        "p.CDLL(None).fesetround(0x800) and p.CDLL(None).fesetround(0x400000)",
        "(float('1') + float('1e-30')).hex()",
    ),
]
ARRAYS = [
    ("numpy", "p.set_printoptions(precision=1)", "str(p.array([p.pi]))"),
    ("numpy", "p.set_printoptions(formatter={'int': lambda x: 'n'})", "str(p.arange(2))"),
    ("numpy", "p.seterr(divide='raise')", "p.ones(1) / 0"),
    ("numpy.polynomial", "p.set_default_printstyle('ascii')", "str(p.Polynomial([1, 2, 3]))"),
    ("scipy.special", "p.seterr(singular='raise')", "p.gammaln(0)"),
    (
        "scipy.sparse.linalg",
        "p.use_solver(useUmfpack=False)",
        "vars(p._dsolve.linsolve.useUmfpack)",
    ),
    ("pandas", "p.set_option('future.infer_string', False)", "p.Series(['a']).dtype"),
    ("pandas", "p.options.display.float_format = '{:.1f}'.format", "str(p.Series([1 / 3]))"),
    (
        "pandas.tseries.holiday",
        "p.AbstractHolidayCalendar.start_date = p.Timestamp('2190')",
        "len(p.USFederalHolidayCalendar().holidays())",
    ),
    ("pandas", "held = p.Series([1]); held.attrs['gain'] = 2", "held.attrs"),
    ("pandas", "held = p.DataFrame([1]); held.gain = held._own = 3", "held.gain + held._own"),
    ("pandas", "held = p.Index([1]); held.gain = 3", "held.gain"),
    ("xarray", "p.set_options(keep_attrs=False)", "p.DataArray([1], attrs={'a': 1}).sum().attrs"),
    ("xarray", "p.set_options(display_width=20)", "str(p.DataArray(range(30)))"),
    ("dask", "p.config.set({'sea.depth': {3}})", "p.config.get('sea.depth', 0)"),
    ("zarr", "p.config.set({'array.order': 'F'})", "p.zeros((2, 2))[:].flags.f_contiguous"),
    ("h5py", "p.get_config().track_order = True", "p.get_config().track_order"),
    ("netCDF4", "p.default_fillvals['f8'] = -999.0", "p.default_fillvals['f8']"),
    ("fsspec", "p.config.conf['file'] = {'auto_mkdir': True}", "p.filesystem('file').auto_mkdir"),
    ("flox", "p.set_options(rechunk_blockwise_num_chunks_threshold=0.5)", "p.options.OPTIONS"),
    ("numba", "p.config.DISABLE_JIT = 1", "type(p.njit(lambda: 1)).__name__"),
]
MODELS = [
    ("sklearn", "p.set_config(assume_finite=True)", "p.utils.check_array([[float('nan')]])"),
    ("joblib", "p.parallel_config(backend='threading', n_jobs=3)", "p.effective_n_jobs(None)"),
    ("statsmodels.formula", "p.options.ordering = 'sort'", "p.options.ordering"),
    ("matplotlib", "p.rcParams['image.lut'] = 7", "p.rcParams['image.lut']"),
    ("matplotlib.colors", "p.get_named_colors_mapping()['red'] = '#100000'", "p.to_rgb('red')"),
    (
        "matplotlib",
        "p.colormaps.register(p.colormaps['jet'], name='sea')",
        "p.colormaps['sea'](0.3)",
    ),
    ("matplotlib", "p.color_sequences.register('sea', ['b'])", "p.color_sequences['sea']"),
    ("PIL.Image", "p.MAX_IMAGE_PIXELS = 1", "p.new('L', (9, 9)).crop((0, 0, 5, 5)).size"),
    ("pyproj", "p.network.set_network_enabled(True)", "p.network.is_network_enabled()"),
    ("pyproj", "p.datadir.append_data_dir('/nowhere')", "p.datadir.get_data_dir()"),
    ("pyproj", "held = p.Transformer.from_crs(4326, 3857)", "held.transform(10, 20)"),
    ("skimage.filters", "import numpy; held = numpy.eye(3)", "p.gaussian(held).sum()"),
    ("gsw", "held = 35", "p.rho(held, 10, 0)"),
]
UNITS = [
    ("pint", "p.get_application_registry().define('cast = 2 m')", "p.Quantity('cast').to('m').m"),
    ("pint", "p.get_application_registry().enable_contexts('sp')", "p.Quantity('m').to('Hz').m"),
    ("pint", "p.get_application_registry().formatter.default_format = '~'", "str(p.Unit('m'))"),
    ("pint", "import metpy.units", "p.Quantity(1, 'degreeN').to('radian').m"),
    ("metpy.calc", "from metpy.units import units as held", "p.wind_speed(*[held('3 m/s')] * 2).m"),
    ("cf_xarray", "p.set_options(custom_criteria={'t': {'name': 'sst'}})", "p.options.OPTIONS"),
    (
        "xclim",
        "p.set_options(check_missing='skip')",
        "p.core.options.OPTIONS['check_missing'].get()",
    ),
    ("xclim", "held = p.core.units.units", "held.Quantity(1, 'm s-1').to('km/h').m"),
    ("climpred", "p.set_options(seasonality='season')", "p.options.OPTIONS['seasonality']"),
    ("xsdba", "p.set_options(extra_output=True)", "p.options.OPTIONS['extra_output']"),
    ("cartopy", "p.config['data_dir'] = '/maps'", "str(p.config['data_dir'])"),
]
RESAMPLING = "p.env.get_gdal_config('GDAL_RASTERIO_RESAMPLING')"
MAPS = [
    ("rasterio", "p.Env(GDAL_RASTERIO_RESAMPLING='cubic').__enter__()", RESAMPLING),
    ("rasterio", "p.env.set_gdal_config('GDAL_RASTERIO_RESAMPLING', 'mode')", RESAMPLING),
    ("pyogrio", "p.set_gdal_config_options({'SEA': 'deep'})", "p.get_gdal_config_option('SEA')"),
    ("geopandas", "p.options.display_precision = 2", "p.options.display_precision"),
    ("regionmask", "p.set_options(display_max_rows=2)", "str(p.defined_regions.srex)"),
]
SCRIPT = """
import importlib, json, sys, zlib, skerry as sk
def outcome(function):
    try: return zlib.crc32(repr(function()).encode())
    except Exception: return -1
def applied(function):
    return sk.map_blocks(lambda a: a * outcome(function), sk.ones(1), dtype=float)
with sk.Mesh(1, audit=0):
    for module, change, expression in json.loads(sys.argv[1]):
        names = {"p": importlib.import_module(module)}
        function = eval(f"lambda: {expression}", names)
        before, early = outcome(function), applied(function)
        exec(change, names)
        after, late = outcome(function), applied(function)
        found = float(late[0]), float(early[0])
        if before == after or found != (after, before):
            print(change, found, after, before)
"""
GROUPS = {"standard": STANDARD, "arrays": ARRAYS, "models": MODELS, "units": UNITS, "maps": MAPS}


@pytest.mark.parametrize("group", GROUPS)
def test_each_function_has_the_settings_of_its_own_call(group, tmp_path):
    rows = [row for row in GROUPS[group] if find_spec(row[0].partition(".")[0])]
    if not rows:
        pytest.skip("none of its packages is installed")
    command = [sys.executable, "-c", SCRIPT, json.dumps(rows)]
    done = subprocess.run(command, capture_output=True, text=True, cwd=tmp_path)
    assert not (done.returncode or done.stdout), done.stdout + done.stderr


def test_a_foreign_ufunc_has_the_settings_of_each_call(mesh):
    import scipy.special

    import skerry as sk

    assert float(scipy.special.gammaln(sk.zeros(6)).max()) == float("inf")
    with scipy.special.errstate(singular="raise"), pytest.raises(Exception, match="singularity"):
        y = scipy.special.gammaln(sk.zeros(6))
        scipy.special.seterr(singular="ignore")
        y.to_numpy()
