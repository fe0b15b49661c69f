"""The part of `make lint` that keeps each function simple.

Run it as `python -m tests.limits`. The figures are radon's.
"""

import sys
from collections.abc import Iterator
from pathlib import Path

from radon.raw import analyze
from radon.visitors import Class, ComplexityVisitor, Function

SOURCE = Path(__file__).parents[1] / "src/skerry"
MOST_COMPLEXITY = 25
# Functions that are still too complex. This list may only shrink.
EXCEPTIONS: set[str] = set()


def functions_in(blocks: list[Function | Class]) -> Iterator[Function]:
    for block in blocks:
        if isinstance(block, Class):
            yield from functions_in(block.methods + block.inner_classes)
        else:
            yield block
            yield from functions_in(block.closures)


def main() -> None:
    lines, complaints = 0, []
    for path in sorted(SOURCE.rglob("*.py")):
        text = path.read_text()
        lines += analyze(text).sloc
        visitor = ComplexityVisitor.from_code(text)
        for function in functions_in(visitor.functions + visitor.classes):
            name = f"{path.relative_to(SOURCE)}:{function.name}"
            if function.complexity > MOST_COMPLEXITY and name not in EXCEPTIONS:
                complaints.append(f"{name} has a complexity of {function.complexity}; split it")
    print(f"The source has {lines:,} lines of code.")
    sys.exit("\n".join(complaints) or None)


if __name__ == "__main__":
    main()
