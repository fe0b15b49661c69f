"""Byte counts, for code and for people."""

KiB, MiB, GiB = 2**10, 2**20, 2**30


def format_bytes(count: float) -> str:
    for unit in ("B", "KiB", "MiB", "GiB", "TiB"):
        if count < 1024 or unit == "TiB":
            break
        count /= 1024
    return f"{count:.0f} B" if unit == "B" else f"{count:.{1 if count >= 10 else 2}f} {unit}"
