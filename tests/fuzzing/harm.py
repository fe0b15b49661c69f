"""Ways to spoil sound bytes and sound values."""

import math

_EDGES = 0, 1, 2, 127, 128, 255, 256, 2**15, 2**16 - 1, 2**24, 2**31 - 1, 2**31, 2**32 - 1, 2**40
_NUMBERS = *_EDGES, 3, 7, -1, -7, 2**63, 2**64 - 1, 10**400, 0.5, 1e308, math.inf, math.nan
_TEXTS = "", "x", "0", "NaN", "\0", "..", "/", "\xe9", "a" * 300
JSON = *_NUMBERS, *_TEXTS, None, True, False, [], {}, [[]], [0], [1, 2], ["x"], {"x": 1}
PYTHON = *JSON, (), (None,), ("x", 1), b"", b"\xff", range(0), range(2**62), frozenset([1])


def damaged(data, rng):
    """One or a few of the accidents that befall bytes. The result is never the same."""
    found = bytearray(data)
    while found == data or rng.random() < 0.3:
        # Headers are where parsers look.
        at = rng.randrange(min(len(found), rng.choice([24, len(found), len(found)])) or 1)
        size, other = rng.choice([1, 2, 4, 8, 64]), rng.randrange(len(data) or 1)
        match rng.randrange(9):
            case 0 | 1 if found:
                found[at] ^= 1 << rng.randrange(8)
            case 2 | 3:
                width, order = rng.choice([1, 2, 4, 8]), rng.choice(["big", "little"])
                found[at : at + width] = (rng.choice(_EDGES) % 256**width).to_bytes(width, order)
            case 4:
                found[at : at + size] = rng.choice([rng.randbytes(size), bytes(size)])
            case 5:
                found[at : at + size] = data[other : other + size]
            case 6:
                del found[at : rng.choice([at + size, None])]
            case 7:
                found[rng.choice([at, len(found)]) : 0] = rng.randbytes(size)
            case 8 if rng.random() < 0.2:
                found = bytearray(rng.choice([rng.randbytes, bytes])(len(found)))
    return bytes(found)


def altered(value, rng, junk=JSON):
    """`value` with one part of it, at any depth, replaced, dropped or doubled."""
    if not isinstance(value, (dict, list, tuple)) or not value or rng.random() < 0.08:
        alike = [x for x in junk if type(x) is type(value)]
        return rng.choice(alike if alike and rng.random() < 0.6 else junk)
    if isinstance(value, dict):
        key = rng.choice(list(value))
        if rng.random() < 0.15:
            return {k: v for k, v in value.items() if k != key}
        return value | {key: altered(value[key], rng, junk)}
    items, at = list(value), rng.randrange(len(value))
    if not hasattr(value, "_make") and rng.random() < 0.2:
        items[at : at + 1] = [items[at]] * rng.choice([0, 2])
    else:
        items[at] = altered(items[at], rng, junk)
    return getattr(value, "_make", type(value))(items)
