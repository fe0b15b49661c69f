# `mem` and `mem-per-cpu` from two files of defaults both reached `sbatch`

Kind: promise. State: fixed.

Found by a model tester, who read the code.

Slurm takes only one of them. `job=` overruled both, but a person's file did not overrule the site's. Now every file is laid over the earlier ones by the same rule.

## Tests

`tests/cluster/test_slurm_defaults.py`.
