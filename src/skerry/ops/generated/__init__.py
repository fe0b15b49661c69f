"""Functions for the `Generate` step, which make elements from their global positions."""
