"""Loops compiled through LLVM: fused expressions, reductions and short products.

Each has a clone written with NumPy that gives the same bits. So it does not matter when the
compiler delivers, or whether it does.
"""
