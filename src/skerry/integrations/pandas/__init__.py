"""What pandas needs, to meet our scalars and our dry runs."""
