"""The part of `make lint` that keeps the source simple, and mostly blind to its callers.

Run it as `python -m tests.limits`. The figures are radon's.
"""

import ast
import sys
from collections.abc import Iterator
from pathlib import Path

from radon.raw import analyze
from radon.visitors import Class, ComplexityVisitor, Function

SOURCE = Path(__file__).parents[1] / "src/skerry"
MOST_COMPLEXITY = 25
# Functions that are still too complex. This list may only shrink.
EXCEPTIONS: set[str] = set()

# Code that reads stack frames or bytecode changes its behaviour, in silence, when another package
# renames a function. Only the files in this list may do so, and the list may only shrink.
FRAME_READERS = Path(__file__).with_name("frame_readers.txt")
BYTECODE_MODULES = {"dis", "opcode"}
FRAME_NAMES = {
    *("_getframe", "_getframemodulename", "_current_frames", "currentframe"),
    *("getframeinfo", "getinnerframes", "getouterframes", "inspect.stack", "inspect.trace"),
    *("walk_stack", "walk_tb", "extract_stack", "format_stack"),
    *("settrace", "setprofile", "sys.monitoring"),
    *("tb_frame", "gi_frame", "cr_frame", "ag_frame"),
    *("f_back", "f_code", "f_globals", "f_lasti", "f_lineno", "f_locals"),
}


def functions_in(blocks: list[Function | Class]) -> Iterator[Function]:
    for block in blocks:
        if isinstance(block, Class):
            yield from functions_in(block.methods + block.inner_classes)
        else:
            yield block
            yield from functions_in(block.closures)


def reads_frames(node: ast.AST) -> bool:
    match node:
        case ast.Import(names=names):
            return any(x.name in BYTECODE_MODULES for x in names)
        case ast.ImportFrom(module=module, names=names):
            imported = {name for x in names for name in (x.name, f"{module}.{x.name}")}
            return module in BYTECODE_MODULES or bool(imported & FRAME_NAMES)
        case ast.Attribute(value=owner, attr=name):
            return bool({name, f"{getattr(owner, 'id', '')}.{name}"} & FRAME_NAMES)
    return False


def complaints_of_frames(readers: set[str]) -> Iterator[str]:
    allowed = set(FRAME_READERS.read_text().split())
    for name in sorted(readers - allowed):
        yield f"{name} reads stack frames or bytecode; take an argument from the caller instead"
    for name in sorted(allowed - readers):
        yield f"{name} no longer reads stack frames; take it out of tests/{FRAME_READERS.name}"


def main() -> None:
    lines, all_lines, complaints, readers = 0, 0, [], set()
    for path in sorted(SOURCE.rglob("*.py")):
        text = path.read_text()
        lines += analyze(text).sloc
        all_lines += text.count("\n")
        if any(map(reads_frames, ast.walk(ast.parse(text)))):
            readers.add(str(path.relative_to(SOURCE)))
        visitor = ComplexityVisitor.from_code(text)
        for function in functions_in(visitor.functions + visitor.classes):
            name = f"{path.relative_to(SOURCE)}:{function.name}"
            if function.complexity > MOST_COMPLEXITY and name not in EXCEPTIONS:
                complaints.append(f"{name} has a complexity of {function.complexity}; split it")
    complaints += complaints_of_frames(readers)
    print(f"The source has {all_lines:,} lines, of which {lines:,} are code.")
    print(f"{len(readers)} files read frames or bytecode.")
    sys.exit("\n".join(complaints) or None)


if __name__ == "__main__":
    main()
