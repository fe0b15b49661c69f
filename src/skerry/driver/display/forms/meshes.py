"""Meshes as text and as HTML. The HTML has no scripts or style sheets, so any viewer keeps it."""

from __future__ import annotations

from html import escape
from typing import TYPE_CHECKING

from skerry.driver.display.forms import facts, pictures
from skerry.driver.display.forms.text import grid
from skerry.units import format_bytes

if TYPE_CHECKING:  # it imports this module
    from skerry.driver.mesh import Mesh


def mesh_text(mesh: Mesh) -> str:
    state = facts.state(mesh._program)
    return f"Mesh({mesh.shape}{', ' * bool(state)}{state})"


def mesh_html(mesh: Mesh, link: str | None) -> str:
    program, names = mesh._program, [worker.machine for worker in mesh.workers]
    numbers = {name: number for number, name in enumerate(dict.fromkeys(names))}
    fields = {"shape": grid(mesh.shape), "workers": str(mesh.size)}
    if names:
        fields["machines"] = str(len(numbers))
    if mesh.memory_limit:
        fields["memory limit per worker"] = format_bytes(mesh.memory_limit)
    body = pictures.machines_picture(
        mesh.shape, [numbers[name] for name in names] or [0] * mesh.size
    )
    if link:
        body += f'<div><a href="{escape(link)}" target="_blank">Open the live page</a></div>'
    state = facts.state(program)
    if program.session and state == "failed":
        body += f'<pre style="white-space:pre-wrap">{escape(program.session.failure or "")}</pre>'
    return card("skerry.Mesh", state, fields, body)


def card(title: str, remark: str, fields: dict[str, str], body: str) -> str:
    items = "".join(
        f'<div><div style="opacity:.6;font-size:11px">{name}</div>{escape(text)}</div>'
        for name, text in fields.items()
    )
    note = f' <span style="color:#c9484a">({remark})</span>' if remark else ""
    return (
        '<div style="font:13px sans-serif;border:1px solid #8885;border-radius:6px;'
        f'padding:10px 14px;width:fit-content;max-width:100%"><b>{title}</b>{note}'
        f'<div style="display:flex;flex-wrap:wrap;gap:4px 22px;margin:6px 0 10px">{items}</div>'
        f"{body}</div>"
    )
