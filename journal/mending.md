# A fault costs what it broke

Figures to follow from the runs on 64 machines.
