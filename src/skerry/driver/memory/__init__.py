"""Making room among the values that the workers hold, and admitting writes in place."""
