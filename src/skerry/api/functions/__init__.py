"""NumPy's and the Array API's functions, by subject. Each is a rule, or is built from others."""
