"""The cheapest legal way to run one operation: its steps, its bytes and its peak.

Pure: a plan depends on shapes, dtypes, layouts and the mesh's shape, and on nothing else.
"""
