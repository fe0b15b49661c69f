"""Sphinx's settings. The source is the whole repository, so that the same links work in both."""

import sys
from pathlib import Path

import skerry

sys.path.insert(0, str(Path(__file__).parents[2]))

skerry.Array.__name__ = "Array"  # or Sphinx takes it for an alias; see api/shuffling.py

project = html_title = "Skerry"
release = skerry.__version__
extensions = [
    "myst_nb",
    "sphinx.ext.autodoc",
    "sphinx.ext.napoleon",
    "sphinx_copybutton",
    "docs.tools.navigation",
    "docs.tools.notebooks",
    "docs.tools.reference",
]

root_doc = "docs/index"
include_patterns = [
    "README.md",
    "CHANGELOG.md",
    "CONTRIBUTING.md",
    "docs/*",
    "examples/README.md",
    "journal/*.md",
    "journal/*/*.md",
    "tests/**.md",
]
myst_heading_anchors = 4
smartquotes = False  # it would turn --mesh into a dash
highlight_language = "text"

nb_execution_mode = "force"
nb_execution_in_temp = True
nb_execution_raise_on_error = True
nb_execution_show_tb = True
nb_execution_timeout = 600
nb_merge_streams = True

napoleon_google_docstring = False
default_role = "code"  # docstrings quote code as Markdown does
add_module_names = False
autodoc_typehints = "none"
maximum_signature_line_length = 100
toc_object_entries_show_parents = "hide"

html_theme = "furo"
html_static_path = ["static"]
html_css_files = ["site.css"]
templates_path = ["templates"]
html_additional_pages = {"index": "front.html"}
html_show_copyright = False
html_copy_source = False
