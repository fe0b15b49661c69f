"""Random programs, as lines of Python that run on NumPy and on a mesh alike.

    program = generate(seed)
    bits = check(program, mesh)                 # line by line against NumPy
    assert_same_bits(bits, run(program, other)) # no reads on the way, so fusion has its chance

To cover a new operation, add one function to `entries.py`. `staged.py` writes programs of
another kind, for the passes, and `archived.py` those over files and under memory limits.
`conditions.py` runs any of them again for the same bits, and `predictions.py` beside a dry run.
"""

from tests.support.programs import data_dependent, entries, numpy_entries
from tests.support.programs.running import assert_same_bits, check, run, short_of_memory, shrink
from tests.support.programs.writing import Program, generate
