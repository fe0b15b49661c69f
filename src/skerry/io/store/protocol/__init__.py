"""Agreement between disks, any one of which may be gone, stale or empty.

Each procedure is a generator that yields a `Round` and is sent the answers, so the same code
runs on real disks and under the model checker. journal/commit-protocol.md has the reasoning.
"""
