"""Calling a function in a forked process that can change nothing outside itself.

- `process` starts that process, watches it, and ends all that it has started.
- `kernel` has the means by which it confines itself.
- `inherited` cuts it off from what the fork has given it: descriptors, mappings and pools.

It guards against a job's ordinary effects, and is no defence against hostile code.
"""

from skerry.tools.explaining.sandbox.kernel import Confinement, Unavailable, has_missed_a_server
from skerry.tools.explaining.sandbox.process import call
