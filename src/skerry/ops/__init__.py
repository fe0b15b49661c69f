"""One module for each family of operations: its rules, kernels and algorithms together."""
