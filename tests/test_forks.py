"""A child that is forked while another thread holds one of the library's locks can go on."""

import multiprocessing
import threading

import pytest

from skerry.io.formats.reading import reader_process
from skerry.layout import Layout, interned


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
@pytest.mark.parametrize(
    ("module", "use"),
    [
        (interned, lambda: Layout.replicated((1,), (12345,))),
        (reader_process, lambda: reader_process.call(int)),
    ],
)
def test_a_lock_is_free_in_the_child(module, use):
    def hold():
        with module._lock:
            is_held.set()
            has_forked.wait()

    is_held, has_forked = threading.Event(), threading.Event()
    threading.Thread(target=hold).start()
    is_held.wait()
    child = multiprocessing.get_context("fork").Process(target=use)
    try:
        child.start()
    finally:
        has_forked.set()
    child.join(30)
    code = child.exitcode
    child.kill()
    assert code == 0
