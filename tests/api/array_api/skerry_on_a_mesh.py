"""The module that the standard's own suite imports: `skerry`, with a mesh that shards everything.

See README.md, and `make array-api`.
"""

import sys

import skerry as sk

sk.Mesh((2, 3), shard_above=0).__enter__()
sys.modules[__name__] = sk
