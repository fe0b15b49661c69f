"""The rule checker. Users reach it as `sk.testing`."""
