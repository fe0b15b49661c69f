"""How each of the library's own processes is started."""

import sys
from pathlib import Path


def python_command(module: str, *arguments: str) -> list[str]:
    """Run a module's `main` from this very copy of the library, wherever that was found."""
    boot = f"import sys; sys.path.insert(0, sys.argv.pop(1)); from {module} import main; main()"
    return [sys.executable, "-P", "-c", boot, str(Path(__file__).parents[1]), *arguments]
