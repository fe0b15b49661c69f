"""State that is easily left behind, each kind as a module with a function `f`.

It is one script, as most of them change their process for good.
"""

import subprocess
import sys
from importlib.util import find_spec

MODULES = {
    "aliases": """
import enum
class E(enum.Enum):
    A=1;B=1;C=2
def f(a): return a*len(E.__members__)*len(E)
""",
    "identities": """
TABLE = [1]
GAINS = {id(TABLE): 3}
def f(a): return a*GAINS.get(id(TABLE),1)
""",
    "flags": """
import enum
class E(enum.IntFlag):
    A=1;B=2;AB=3;N=0
def f(a): return a*E.AB.value*len(E.__members__)
""",
    "remembered": """
import functools as t
G=2
@t.lru_cache
def g(k): return G*k
g(1)
def f(a): return a*g(1)
G=5
""",
    "remembered by type": """
import functools as t
G=2
@t.lru_cache(typed=True)
def g(k,j=1,*,z=1): return G*k*j*z
@t.cache
def fib(n): return G if n<2 else fib(n-1)+fib(n-2)
h=lambda: g(1)+g(2,3)+g(1,z=4)+g(1,2,z=(1,2)[0])+g(k=2)+fib(5)
h()
def f(a): return a*h()
G=5
""",
    "remembered method": """
import functools as t
class A:
    k=2
    @t.cache
    def g(s): return s.k
x=A();x.g()
def f(a): return a*x.g()
x.k=9
""",
    "attribute of a cache": """
import functools as t
@t.lru_cache
def g(k): return k*getattr(g,'s',1)
g.s=3
def f(a): return a*g(1)
""",
    "context": """
import contextvars as c
V=c.ContextVar('v',default=1)
def f(a): return a*V.get()
V.set(4)
""",
    "thread": """
import threading
T=threading.local()
def f(a): return a*getattr(T,'k',1)
T.k=4
""",
    "sentinel": """
import dataclasses,inspect
S=dataclasses.MISSING
def f(a): return a*(1+(S is dataclasses.MISSING))
""",
    "abstract class": """
import numbers
class A: pass
numbers.Real.register(A)
def f(a): return a*(1+isinstance(A(),numbers.Real))
""",
    "handler of errors": """
import numpy as np
def h(*a): raise ValueError
np.seterrcall(h);np.seterr(divide='call')
def f(a):
    try: return a/0
    except ValueError: return a*7
""",
    "logger": """
import logging
L=logging.getLogger('zz');L.setLevel(10)
def f(a): return a*(1+L.isEnabledFor(10))
""",
    "builtins": """
import builtins
builtins.GG=3
def f(a): return a*GG
""",
    "copyreg": """
import copyreg,copy
class A: k=1
copyreg.pickle(A,lambda x:(int,(5,)))
def f(a):
    r=copy.copy(A())
    return a*(r if isinstance(r,int) else 1)
""",
    "numcodecs": """
import numcodecs
from numcodecs.abc import Codec
class C(Codec):
    codec_id='zz'
    def encode(s,b): return b
    def decode(s,b,out=None): return b
numcodecs.register_codec(C)
def f(a): return a*len(numcodecs.get_codec({'id':'zz'}).encode(b'abc'))
""",
    "zarr": """
import zarr.registry as r, zarr.codecs
class C(zarr.codecs.BytesCodec): k=3
r.register_codec('zz',C)
def f(a): return a*r.get_codec_class('zz').k
""",
    "matplotlib": """
import matplotlib as mp, matplotlib.colors
mp.colormaps.register(mp.colors.ListedColormap(['r','g','b'],'zz'))
def f(a): return a*mp.colormaps['zz'].N
""",
    "imported options": """
from matplotlib import rcParams
import matplotlib
def f(a):
    rcParams['image.lut']=9
    k=matplotlib.rcParams['image.lut'];rcParams['image.lut']=256
    return a*k
""",
    "imported dict": """
from flox.options import OPTIONS
import flox.options as o
def f(a):
    OPTIONS['q']=9
    return a*o.OPTIONS.pop('q',1)
""",
    "sqlite3": """
import sqlite3
sqlite3.register_adapter(complex,lambda z:3)
def f(a): return a*sqlite3.connect(':memory:').execute('select ?',(1j,)).fetchone()[0]
""",
    "transforms": """
import scipy.fft as F
class B:
    __ua_domain__='numpy.scipy.fft'
    @staticmethod
    def __ua_function__(m,a,k): return [7]
F.set_global_backend(B)
def f(a): return a*F.fft([1.])[0].real
""",
    "added to NumPy": """
import numpy as np
np.float=float
np.trapz=np.trapezoid
def f(a): return a*np.float(2)*np.trapz([1,1])
""",
    "swapped": """
import numpy as np,math
math.cbrt=math.sqrt
def f(a): return a*math.cbrt(64)
""",
    "filler": """
import numpy as np
np.ma.core.default_filler['f']=3.
def f(a): return a*np.ma.array([1.],mask=True).filled()[0]
""",
    "pandas": """
import pandas as pd
pd.set_option('display.precision',2)
def f(a): return a*len(str(pd.Series([1/3])))
""",
    "subclasses": """
import yaml
class Mine(yaml.YAMLError): pass
def f(a): return a*len(yaml.YAMLError.__subclasses__())
""",
    "umask": """
import os
os.umask(0o077)
def f(a):
    k=os.umask(0);os.umask(k)
    return a*k
""",
    "sklearn": """
import sklearn
from sklearn.preprocessing import StandardScaler as S
sklearn.set_config(transform_output='pandas')
def f(a): return a*len(type(S().fit_transform([[1.],[2.]])).__name__)
""",
    "fsspec": """
import fsspec
class F(fsspec.AbstractFileSystem): k=3
fsspec.register_implementation('zz',F)
def f(a): return a*fsspec.filesystem('zz').k
""",
}
NEEDS = {
    "matplotlib": "matplotlib",
    "imported options": "matplotlib",
    "imported dict": "flox",
    "transforms": "scipy",
    "pandas": "pandas",
    "subclasses": "yaml",
    "sklearn": "sklearn",
    "fsspec": "fsspec",
}
SCRIPT = """
import importlib, sys, numpy as np, skerry as sk
with sk.Mesh(2):
    for k, name in enumerate(sys.argv[1:]):
        f = importlib.import_module(f"module{k}").f
        found = float(sk.apply_gufunc(f, "()->()", sk.ones(4), output_dtypes=float).max())
        if found != f(np.ones(4)).max():
            print(name, "gave", found)
        np.seterr(all="warn")
"""


def test_each_function_gives_what_it_gives_in_the_script(tmp_path):
    names = [name for name in MODULES if find_spec(NEEDS.get(name, "sys"))]
    for k, name in enumerate(names):
        (tmp_path / f"module{k}.py").write_text(MODULES[name])
    command = [sys.executable, "-c", SCRIPT, *names]
    done = subprocess.run(command, capture_output=True, text=True, cwd=tmp_path)
    assert (done.returncode, done.stdout) == (0, ""), done.stderr
