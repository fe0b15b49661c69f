"""What the cases on other projects' releases share."""

from tests.support.cases import Skipped


def needs(name, version, *least):
    if tuple(map(int, version.split(".")[:2])) < least:
        raise Skipped(f"it needs {name} {least[0]}.{least[1]} or later, and this is {version}")
