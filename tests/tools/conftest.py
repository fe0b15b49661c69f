import contextlib
import shutil

import pytest
from playwright.sync_api import sync_playwright

_QUIET = [
    "--disable-gpu",
    "--disable-quic",
    "--disable-background-networking",
    "--no-proxy-server",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]


@pytest.fixture
def page():
    """A tab in this machine's own Chromium. It can reach nothing but this machine."""
    found = filter(None, map(shutil.which, ("chromium", "chromium-browser", "google-chrome")))
    path = next(found, None)
    assert path, "these tests need Chromium; `make browser` installs it"
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=path, args=_QUIET)
        tab = browser.new_page(viewport={"width": 1200, "height": 860})
        tab.set_default_timeout(60_000)
        yield tab
        browser.close()


@pytest.fixture(scope="session")
def last_output(tmp_path_factory):
    from tests.tools.harmful_jobs import make_last_output

    with contextlib.chdir(folder := tmp_path_factory.mktemp("last")):
        make_last_output()
    return folder


@pytest.fixture
def folder(last_output, tmp_path, monkeypatch):
    """The current folder, which holds the last run's output."""
    monkeypatch.chdir(work := shutil.copytree(last_output, tmp_path / "work", symlinks=True))
    return work


@pytest.fixture
def unchanged(folder):
    from tests.tools.harmful_jobs import contents

    before = contents()
    yield
    assert contents() == before
