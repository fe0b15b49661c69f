"""Arithmetic on one worker's shards. Nothing here knows of meshes or sockets.

NumPy's bits vary with strides and blocking, so every kernel works on contiguous tiles whose
bounds depend on shapes alone. That also keeps temporaries small, and lets an operand be *lazy*.
"""
