"""Runs one page or notebook of an earlier release's manual, for `tests.release.upgrading`.

That release's `docs` must be on the path, since its own tools read the page. Each example's
outcome is written to `outcomes.json`. The pages' stores are begun first, as the changelog says.
"""

import json
import os
import subprocess
import sys
from pathlib import Path

import skerry as sk
from docs.tools import examples

CHANGELOG = (Path(__file__).parents[2] / "CHANGELOG.md").read_text()
# Words of each upgrade step in the changelog, and the edit that it asks for.
STEPS = {"Add `sandbox=False`": ("dry_run=True", "dry_run=True, sandbox=False")}
outcomes = {"worked": [], "upgraded": [], "failed": []}


def upgraded(code):
    for words, edit in STEPS.items():
        code = code.replace(*edit) if words in CHANGELOG else code
    return code


def recording(function):
    """Calls it with an example as it was written, and then as the changelog says to write it."""

    def attempt(example, *rest, **options):
        forms = {"worked": example}
        if isinstance(example, str) and upgraded(example) != example:
            forms["upgraded"] = upgraded(example)
        for outcome, form in forms.items():
            try:
                function(form, *rest, **options)
                return outcomes[outcome].append(form)
            except (Exception, SystemExit) as error:
                failure = f"{form}\n{type(error).__name__}: {error}"
        outcomes["failed"].append(failure)

    return attempt


def main(page):
    sys.path[0] = os.getcwd()
    sk.init_store("store")
    examples.shrink_meshes()
    examples.execute = recording(examples.execute)
    examples.subprocess = type("Commands", (), {"run": recording(subprocess.run)})
    if page.suffix == ".md":
        with sk.Mesh((2, 3), store="store"):
            examples.run(page)
    else:
        names = {"__name__": "__main__"}
        for cell in json.loads(page.read_text())["cells"]:
            if cell["cell_type"] == "code":
                examples.execute("".join(cell["source"]), page.name, names, None)
    Path("outcomes.json").write_text(json.dumps(outcomes))


if __name__ == "__main__":
    main(Path(sys.argv[1]))
