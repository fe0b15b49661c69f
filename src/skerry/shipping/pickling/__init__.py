"""Taking a snapshot of a function, with all that it refers to."""
