"""Reading any format: blocks, archives of many files, and giving up on a stuck one."""
