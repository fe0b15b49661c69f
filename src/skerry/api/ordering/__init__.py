"""What compares elements with one another: sorting, searching, sets, quantiles and bins."""
