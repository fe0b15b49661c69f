"""`python -m tests.compat.fingerprints` adds the installed sources to `patches.toml`.

Run it for a new version of a package, and keep the result only if `make suites` then passes.
"""

import importlib
import json
import os
import pkgutil
import re
from importlib.util import find_spec
from pathlib import Path

from skerry import compat
from skerry.integrations import for_old_files, for_others, for_pandas, for_xarray, patching

OPTIONAL = "cartopy", "intake_esm"  # `make test` does not install these.


def installed():
    """The fingerprint of each patch that is declared. It needs a process with none in place.
    It is None if the package is optional, and is not installed."""
    fingerprints, os.environ["SCIPY_ARRAY_API"] = {}, "1"
    for switch in for_old_files, for_others, for_pandas, for_xarray, compat._switch:
        for library in switch.libraries:
            if (package := library.partition(".")[0]) in OPTIONAL and not find_spec(package):
                fingerprints |= dict.fromkeys(switch.patches(library))
                continue
            importlib.import_module(library)
            for name, patch in switch.patches(library).items():
                functions = list(map(pkgutil.resolve_name, patch.places))
                fingerprints[name] = patching.fingerprint(functions)
    # Of all that `skerry.scipy` takes over, only the solvers depend on SciPy's source.
    (solvers,) = compat._for_scipy.patches("scipy.sparse.linalg").values()
    fingerprints["skerry.scipy"] = patching.fingerprint(
        [*map(pkgutil.resolve_name, solvers.places)]
    )
    return fingerprints


def with_installed(entry, fingerprints):
    sources = dict.fromkeys([*json.loads(entry["sources"]), fingerprints[entry["place"]]])
    return f'["{entry["place"]}"]\nsources = {json.dumps(list(filter(None, sources)))}'


if __name__ == "__main__":
    path, fingerprints = Path(patching.__file__).with_name("patches.toml"), installed()
    entry = r'(?m)^\["(?P<place>.*)"\]\nsources = (?P<sources>.*)$'
    path.write_text(re.sub(entry, lambda x: with_installed(x, fingerprints), path.read_text()))
