"""What workers do together when the data, and not the layouts, decides who sends what.

Each task here is a frozen dataclass that a `plan.steps.Task` calls on every rank. It depends on
its fields and operands alone, so it can be replayed. One that transfers must never raise, since
its peers would wait for it: the driver has the operands checked first.
"""
