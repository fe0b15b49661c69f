"""What happened, as lines of JSON. A lane's record is every such file in its folder."""

import json
import os
import time
from pathlib import Path
from typing import Any

Event = dict[str, Any]


class Writer:
    def __init__(self, path: Path, **constant: Any) -> None:
        self._fd = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)
        self._constant = constant

    def __call__(self, kind: str, **facts: Any) -> None:
        event = {"kind": kind, "time": time.time(), **self._constant, **facts}
        os.write(self._fd, json.dumps(event).encode() + b"\n")


class Reader:
    """It can follow a record that is still being written."""

    def __init__(self, folder: Path) -> None:
        self._folder, self._offsets, self._events = folder, dict[Path, int](), list[Event]()

    def events(self) -> list[Event]:
        for path in self._folder.glob("*.jsonl"):
            with path.open("rb") as file:
                start = file.seek(self._offsets.get(path, 0))
                *lines, rest = file.read().split(b"\n")
                self._offsets[path] = max(start, file.tell() - len(rest))
            self._events += map(json.loads, lines)
        self._events.sort(key=lambda event: event["time"])
        return self._events
