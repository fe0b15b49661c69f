"""Every page's examples run, and the built site stands alone. `make site` runs these."""

import functools
import os
import re
import subprocess
import sys
from pathlib import Path
from urllib.parse import unquote, urlsplit

import pytest
from bs4 import BeautifulSoup

ROOT = Path(__file__).parents[2]
SITE = ROOT / "build" / "site"
PAGES = [
    page
    for page in [ROOT / "README.md", *sorted((ROOT / "docs").glob("*.md"))]
    if re.search(r"(?m)^(```|<!-- )python$", page.read_text())
]


@pytest.mark.parametrize("page", PAGES, ids=lambda page: page.name)
def test_the_examples_run(page, tmp_path):
    for package in re.findall(r"<!-- needs: (\w+) -->", page.read_text()):
        pytest.importorskip(package)
    command = [sys.executable, "-m", "docs.tools.examples", page]
    subprocess.run(command, cwd=tmp_path, env=os.environ | {"PYTHONPATH": str(ROOT)}, check=True)


@functools.cache
def parsed(page):
    return BeautifulSoup(page.read_text(), "html.parser")


def test_the_site_loads_only_its_own_files_and_its_links_lead_somewhere():
    pages, bad = list(SITE.rglob("*.html")), []
    assert pages
    for page in pages:
        for tag in parsed(page).select("[src], a[href], link[href]"):
            url = urlsplit(tag.get("src") or tag["href"])
            if url.netloc or url.scheme:
                found = tag.name == "a" or url.scheme == "data"
            else:
                found = (page.parent / unquote(url.path)).exists()
            if not found:
                bad.append(f"{page.relative_to(SITE)}: {url.geturl()}")
    bad += [
        f"{sheet.name} loads from the network"
        for sheet in SITE.rglob("*.css")
        if re.search(r"""(url\(|@import )["']?(https?:)?//""", sheet.read_text())
    ]
    assert not bad
