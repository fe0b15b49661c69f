"""The Array API standard's sections, but for indexing and for what depends on order."""
