"""Laying out the operands of `skerry.algorithms`, and issuing its tasks. Values in, values out."""
