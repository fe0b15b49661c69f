# Which machine gets which ranks

Figures to follow from the runs on 64 machines.
