"""Every public function has help in numpydoc's form, and its example gives what it shows."""

import doctest
import inspect
import tempfile
from operator import attrgetter

import pytest

import skerry as sk
from tests.ops.rules.calls import public_functions

CLASSES = "Array", "Mesh", "random.Generator"
NAMES = [
    *public_functions(),
    *(
        f"{owner}.{name}"
        for owner in CLASSES
        for name, x in vars(attrgetter(owner)(sk)).items()
        if inspect.isfunction(x) and name[0] != "_" and name != "to_dask_array"
    ),
    *("Mesh", "Shard", "Replicate", "Partial", "random.Generator"),
    *("compat.enable", "compat.disable", "testing.check_rule"),
]


def test_every_docstring_has_a_summary_a_note_and_an_example():
    def is_whole(text):
        counts = [text.count(f"\n{x}\n{'-' * len(x)}\n") for x in ("Notes", "Examples")]
        return counts == [1, 1] and not text.startswith(("Parameters", "Notes"))

    lacking = [name for name in NAMES if not is_whole(inspect.getdoc(attrgetter(name)(sk)) or "")]
    assert not lacking, "add them to docs/help/examples.toml, and run `make docs`"


@pytest.mark.parametrize("part", range(4))
def test_the_examples_give_what_they_show(part, tmp_path, monkeypatch):
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
    parser, runner = doctest.DocTestParser(), doctest.DocTestRunner(verbose=False)
    runner.optionflags = doctest.NORMALIZE_WHITESPACE
    with sk.Mesh(2):
        for name in NAMES[part::4]:
            runner.run(parser.get_doctest(attrgetter(name)(sk).__doc__, {}, name, None, 0))
    assert runner.tries > 100 and not runner.failures, "if the change is meant, run `make docs`"
