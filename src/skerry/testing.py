"""Checking an operation of your own; see `sk.register_rule`."""

from skerry.tools.checking.checker import check_rule

__all__ = ["check_rule"]
