"""Turning one x86-64 ELF object into code that runs at any address, with no loader.

A loop calls nothing, and refers only to its own constants. Anything else is refused.
"""

import struct
from typing import NamedTuple

_ALLOCATED, _EXECUTABLE = 2, 4
_RELOCATIONS, _RELATIVE_32 = 4, 2


class _Section(NamedTuple):
    kind: int
    flags: int
    offset: int
    size: int
    symbols: int  # for relocations: the sections of their symbols, and of what they patch
    target: int


def link(elf: bytes, align: int) -> bytes:
    """The function, then its constants, each padded to `align` bytes."""
    table, count = struct.unpack_from("<40xQ12xH", elf)
    sections = [
        _Section(*struct.unpack_from("<4xIQ8xQQII", elf, table + 64 * k)) for k in range(count)
    ]

    def content(section: _Section) -> bytes:
        return elf[section.offset : section.offset + section.size]

    image, places = bytearray(), {}
    for k in sorted(range(count), key=lambda k: not sections[k].flags & _EXECUTABLE):
        if sections[k].flags & _ALLOCATED:
            places[k] = len(image)
            image += content(sections[k]) + bytes(-sections[k].size % align)
    for section in sections:
        if section.kind != _RELOCATIONS or section.target not in places:
            continue
        symbols = list(struct.iter_unpack("<6xHQ8x", content(sections[section.symbols])))
        for offset, kind, symbol, addend in struct.iter_unpack("<QIIq", content(section)):
            home, value = symbols[symbol]
            if kind != _RELATIVE_32 or home not in places:
                raise ValueError(f"a loop needs a relocation of kind {kind}, or an outside symbol")
            spot = places[section.target] + offset
            struct.pack_into("<i", image, spot, places[home] + value + addend - spot)
    return bytes(image)
