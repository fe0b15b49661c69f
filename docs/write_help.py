"""Writes src/skerry/api/help.txt, which completes the public docstrings. Run it with `make docs`.

Parameters come from each signature, the output of each example from running it, and what an
operation would move from planning it. The words are in docs/help/.
"""

import contextlib
import doctest
import inspect
import io
import re
import textwrap
import tomllib
import warnings
from operator import attrgetter
from pathlib import Path

import numpy as np

import skerry as sk
from skerry.api import docstrings
from skerry.driver import hooks
from skerry.units import format_bytes

FOLDER = Path(__file__).with_name("help")
TABLES = tomllib.loads((FOLDER / "examples.toml").read_text())
PARAMETERS = {
    name: meaning.split(": ", 1)
    for names, meaning in tomllib.loads((FOLDER / "parameters.toml").read_text()).items()
    for name in names.split()
}
IMPORTS = {"np": "import numpy as np", "tempfile": "import tempfile", "xr": "import xarray as xr"}
HEADING = "Written by docs/write_help.py. Do not edit: run `make docs`.\n"
MESH = 2, 4


def tabled():
    """Each function's name, its family and its example."""
    for family in TABLES["family"]:
        for example, names in family["examples"].items():
            for name in names.split():
                yield name, family, example
                method = name.replace("random.", "random.Generator.")
                if name.startswith("random.") and hasattr(sk.random.Generator, name[7:]):
                    yield method, family, example


def spelled_out(name, example):
    """The example's statements, with the function's name in place of F."""
    short = name.rpartition(".")[2]
    is_drawn = name.startswith("random.") and short not in ("seed", "default_rng", "Generator")
    start, callee = "", f"sk.{name}"
    if is_drawn and name.startswith("random.Generator."):
        start, callee = "rng = sk.random.default_rng(0)\n", f"rng.{short}"
    elif is_drawn:
        start = "sk.random.seed(0)\n"
    code = re.sub(r"\bF\(", f"{callee}(", example.replace(".F(", f".{short}("))
    return re.split(r"\n(?! )", start + code.replace("'", '"'))


def operands_in(code):
    return [name for name in TABLES["operands"] if re.search(rf"(?<![\w./\"]){name}\b", code)]


def output_of(statement, names):
    with contextlib.redirect_stdout(io.StringIO()) as printed:
        if "+SKIP" not in statement:
            exec(compile(statement + "\n", "<example>", "single"), names)
    return printed.getvalue()


def printing(expression, value):
    """A statement that shows the value, without digits that could differ between processors."""
    if isinstance(value, sk.Array):
        operand = f"({expression})" if not expression.endswith((")", "]", "S", "s")) else expression
        is_long = re.search(r"\.\d{5}(?!\d*e-)", str(value))
        return f"print({operand}.round(3))" if is_long else f"print({expression})"
    has_arrays = isinstance(value, (tuple, list)) and isinstance(value[0], sk.Array)
    return f'print(*{expression}, sep="\\n")' if has_arrays else expression


def session(statements):
    """The statements as they would look at Python's prompt, with their output."""
    code = "\n".join(statements)
    lines = [line for name, line in IMPORTS.items() if re.search(rf"\b{name}\.", code)]
    lines += ["import skerry as sk"]
    lines += [f"{x} = sk.asarray({TABLES['operands'][x][0]})" for x in operands_in(code)]
    *lines, last = lines + statements
    if not last.startswith("with "):
        trial = {}
        exec("\n".join(lines), trial)
        last = printing(last, eval(last, trial))
    names, text = {}, ""
    for statement in [*lines, last]:
        output = re.sub(r"(?m) +$", "", output_of(statement, names))
        output = re.sub(r"(?m)^\n", f"{doctest.BLANKLINE_MARKER}\n", output)
        text += ">>> " + statement.replace("\n", "\n... ") + "\n" + output
    return text


def planned(expression):
    """What the expression would do with large operands, or nothing if that cannot be planned."""
    operands, rules = operands_in(expression), set()
    with sk.Mesh(MESH, dry_run=True, sandbox=False):
        names = {"np": np, "sk": sk}
        for name in operands:
            small, shape = TABLES["operands"][name]
            names[name] = sk.ones(shape, np.asarray(eval(small, names)).dtype)
        try:
            with hooks.setting(hooks.on_plan, lambda plan, _: rules.update(_rules(plan))):
                result = eval(expression, names)
                placements = (result[0] if type(result) in (list, tuple) else result).placements
            plan = sk.explain(lambda: eval(expression, names), show=False)
        except (sk.PlanError, sk.MeshError, AttributeError, ValueError):
            return ""
    if plan.stopped or plan.refused or plan.upper_bound:
        return ""
    first = names[operands[0]]
    kinds = sorted({kind for x in plan.operations for kind, n in x.collectives.items() if n})
    moved = f"{format_bytes(plan.bytes_moved)}, by {_listed(kinds)}" if kinds else "nothing"
    return (
        f"If `{operands[0]}` had the shape `{first.shape}`, {format_bytes(first.nbytes)}, and were "
        f"placed `{first.placements}` on a {MESH[0]}x{MESH[1]} mesh, the example would move "
        f"{moved}, and place its result `{placements}`."
        + f" Rules: {', '.join(f'`{rule}`' for rule in sorted(rules))}."
        * bool(rules)
    )


def _listed(words):
    return " and ".join(filter(None, [", ".join(words[:-1]), *words[-1:]]))


def _rules(plan):
    return {decision.rule for decision in plan.decisions}


def parameters(name, function):
    namesake = name.replace("Array.", "ndarray.")
    signature = inspect.signature(function)
    if ufunc := getattr(function, "ufunc", None):
        yield "x : Array or array_like" if ufunc.nin == 1 else "x1, x2 : Array or array_like"
        yield f"    {PARAMETERS['x'][1]}"
        yield f"out : Array, optional\n    {PARAMETERS['out'][1]}"
        yield "**options\n    Those of NumPy's ufuncs, such as `dtype` and `where`."
        return
    if name.startswith("random.") and list(signature.parameters) == ["args", "kwargs"]:
        signature = inspect.signature(getattr(sk.random.Generator, function.__name__))
    for parameter in signature.parameters.values():
        if parameter.name == "self":
            continue
        kind, meaning = PARAMETERS.get(parameter.name, ("", f"As for `numpy.{namesake}`."))
        if name.startswith("random.") and len(parameter.name) == 1 and parameter.name != "x":
            kind, meaning = "", f"As for `numpy.{namesake}`."
        if meaning.startswith("As for `numpy."):
            attrgetter(namesake)(np)  # if this raises, describe the parameter in parameters.toml
        is_optional = parameter.default is not parameter.empty
        stars = str(parameter.replace(annotation=parameter.empty)).partition(parameter.name)[0]
        kinds = ", ".join(filter(None, [kind, "optional" * is_optional]))
        yield stars + parameter.name + f" : {kinds}" * bool(kinds)
        yield textwrap.indent(textwrap.fill(meaning, 84), "    ")


def section(title, text):
    return f"{title}\n{'-' * len(title)}\n{text.rstrip()}\n\n" if text else ""


def entry(name, family, example, old):
    function, statements = attrgetter(name)(sk), spelled_out(name, example)
    written = (function.__doc__ or "").replace(old.get(name, ""), "")
    has_parameters = "Parameters\n" in written
    is_planned = family.get("planned", True) and len(statements) == 1 and "\n" not in example
    notes = [" ".join(family["note"].split()), planned(statements[0]) if is_planned else ""]
    return (
        section("Parameters", "" if has_parameters else "\n".join(parameters(name, function)))
        + section("Notes", "\n\n".join(_filled(note) for note in notes if note))
        + section("Examples", session(statements))
    )


def _filled(text):
    """Code stays on one line, and is quoted twice where it is more than a name."""
    text = re.sub(r"`[^`]*`", lambda code: code[0].replace(" ", "\0"), text)
    return textwrap.fill(text, 88, break_on_hyphens=False).replace("\0", " ")


def page():
    old, entries = dict(docstrings.entries()), {}
    with sk.Mesh(2), warnings.catch_warnings(action="ignore"):
        for name, family, example in tabled():
            try:
                entries[name] = entry(name, family, example, old)
            except Exception as error:
                raise RuntimeError(f"the example of {name} failed") from error
    return HEADING + "".join(f"\n# {name}\n{entries[name].rstrip()}\n" for name in sorted(entries))


if __name__ == "__main__":
    docstrings.FILE.write_text(page())
