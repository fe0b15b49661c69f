"""How arrays and meshes show themselves. Only what the driver knows is read, and with no lock."""

from skerry.tools.forms.notebook import array_html, mesh_html
from skerry.tools.forms.terminal import array_inline, array_text, mesh_text
