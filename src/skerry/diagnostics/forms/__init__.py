"""How arrays and meshes show themselves. Only what the driver knows is read, and with no lock."""

from skerry.diagnostics.forms.notebook import array_html, mesh_html
from skerry.diagnostics.forms.terminal import array_inline, array_text, mesh_text
