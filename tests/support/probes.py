"""Files by which a test counts, holds up or strikes a function that must stay lazy.

A lazy function may use no file but the installed packages' own. With `pure=False` it would run at
its call, and a test of cancelling, streaming or checksums would then test nothing. So such a test
keeps its *probes* among those. A function whose files are part of the story takes `pure=False`.
"""

import os
from pathlib import Path


def probes_in(folder="."):
    (probes := Path(folder, "site-packages").absolute()).mkdir(exist_ok=True)
    return probes


def go_among_probes():
    """For a case, in which every relative path is then a probe's."""
    os.chdir(probes_in())
