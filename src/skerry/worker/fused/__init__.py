"""Working out a formula of many elementwise steps in one pass over memory.

`listing` flattens the formula's exactly rounded steps. `evaluator` runs that listing on each tile
through NumPy, and through a compiled loop once `loops` has one. Both give the same bits, so
nothing ever waits for the compiler, and it does not matter when it delivers or if it does.
"""
