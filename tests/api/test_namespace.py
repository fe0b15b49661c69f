"""The public names are gathered by `import *`, which would let one hide another in silence."""

import importlib
import pkgutil
from collections import defaultdict

import numpy as np

import skerry as sk
from skerry import api
from skerry.tools import public

NAMESPACES = ("fft", "lib", "linalg", "random")


def test_no_public_name_is_defined_twice():
    found = defaultdict(set)
    for _, path, is_package in pkgutil.walk_packages(api.__path__, "skerry.api."):
        module, section = importlib.import_module(path), path.split(".")[2]
        gathers = is_package or section == "namespace"
        for name in () if gathers else getattr(module, "__all__", ()):
            found[section if section in NAMESPACES else "", name].add(id(getattr(module, name)))
    assert len(found) > 300
    assert [name for name, meanings in found.items() if len(meanings) > 1] == []


def test_namespaces_can_be_imported_like_numpys():
    for name in NAMESPACES:
        assert importlib.import_module(f"skerry.{name}") is getattr(sk, name) is getattr(api, name)
    assert importlib.import_module("skerry.lib.stride_tricks") is api.lib.stride_tricks


def test_no_diagnostic_hides_one_of_numpys_names():
    assert not set(public.__all__) & set(dir(np))
