"""Runs the notebooks' kernels over Unix sockets.

Jupyter picks TCP ports some time before it binds them, and on a busy machine they are then taken.
"""

import functools
import os
import tempfile

from myst_nb.core.execute import direct
from traitlets.config import Config

_folder = tempfile.TemporaryDirectory()


def setup(app):
    config = Config(KernelManager=Config(transport="ipc", ip=f"{_folder.name}/kernel"))
    direct.single_nb_execution = functools.partial(direct.single_nb_execution, config=config)
    os.environ["TQDM_DISABLE"] = "1"  # or a slow build would publish progress bars
    os.environ["PYTHONPATH"] = str(app.srcdir)
