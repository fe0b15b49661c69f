"""How arrays and meshes show themselves. Only `values` waits, or takes a lock."""

from skerry.tools.forms.notebook import array_html, mesh_html
from skerry.tools.forms.terminal import array_inline, array_text, array_values, mesh_text
