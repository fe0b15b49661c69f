"""Products, factorisations and diagonals."""
