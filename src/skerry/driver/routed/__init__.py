"""Laying out the operands of `ops.algorithms`, and issuing its tasks."""
