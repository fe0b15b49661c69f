"""Byte counts, for code and for people."""

import re

KiB, MiB, GiB = 2**10, 2**20, 2**30


def format_bytes(count: float) -> str:
    for unit in ("B", "KiB", "MiB", "GiB", "TiB"):
        if count < 1024 or unit == "TiB":
            break
        count /= 1024
    return f"{count:.0f} B" if unit == "B" else f"{count:.{1 if count >= 10 else 2}f} {unit}"


def parse_bytes(size: float | str) -> int:
    """A number of bytes, or text: "4 GiB" and "4G" count in 1024s, and "4 GB" in 1000s."""
    if not isinstance(size, str):
        return int(size)
    match = re.fullmatch(
        r"(\d+\.?\d*(?:E\d+)?|\.\d+) *(?:([KMGTP])(I?))?(B?)", size.strip().upper()
    )
    if not match:
        raise ValueError(f'{size!r} is not a size such as "4 GiB"')
    number, prefix, binary, suffix = match.groups()
    base = 1000 if suffix and not binary else 1024
    return int(float(number) * base ** " KMGTP".index(prefix or " "))
