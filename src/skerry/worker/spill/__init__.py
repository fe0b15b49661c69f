"""Arrays that live on this machine's disk, as mapped files, so that every kernel works on them.

A spill file never has a name. Nobody else can open it, and the system removes it however the
worker ends. The worker's own memory holds only the pages that it has touched lately.
"""

from skerry.worker.spill.allocation import Spill
from skerry.worker.spill.extents import is_strided
from skerry.worker.spill.files import default_folder, failure_of, pages_of
from skerry.worker.spill.shielding import SHIELD_MARGIN

__all__ = [
    "SHIELD_MARGIN",
    "Spill",
    "default_folder",
    "failure_of",
    "is_strided",
    "pages_of",
    "spill",
]

spill = Spill()
