"""What a declared module does while a cancellation passes through it."""

import contextlib
import os
import sys
from pathlib import Path

import skerry as sk
from tests.chaos.test_cancelling import cut_short
from tests.support.cases import TRIGGER, case, known_bug, main

# It runs the signal's handler itself, so that no second signal can cut its cleanup short.
MODEL = """
import contextlib, os, signal, sys, time
cache = {}
def step(block):
    handler = cache.setdefault("handler", signal.signal(signal.SIGURG, signal.SIG_IGN))
    tracer = cache.setdefault("tracer", sys.gettrace())
    try:
        try:
            open("reached", "w").close()
            while not os.path.exists("open"):
                time.sleep(0.01)
                handler(signal.SIGURG, sys._getframe())
            table = 1
        finally:
            CLEANUP
    OUTER
    return block * cache.get("gain", 1) + (sys.gettrace() is not tracer)
"""


def total_after_cancelling(*cleanup, outer="finally: pass"):
    text = MODEL.replace("CLEANUP", ("\n" + " " * 12).join(cleanup)).replace("OUTER", outer)
    Path("model.py").write_text(text)
    sys.path.insert(0, os.getcwd())
    import model

    with sk.Mesh(1, imports=["model"], audit=0) as mesh:
        y = sk.map_blocks(model.step, sk.ones(4), dtype=float)
        if TRIGGER:
            with cut_short(Path.cwd(), mesh):
                float(y.sum())
        Path("open").touch()
        return float(y.sum())


@case("wrong")
def worker_refuses_after_a_fallback_for_a_failed_cleanup_whose_error_is_raised_again():
    with contextlib.suppress(sk.PlanError):
        outer = "except NameError: cache.update(gain=0); raise"
        assert total_after_cancelling("del table", outer=outer) == 4


@case("promise")
def cleanup_may_pass_over_its_own_error_or_raise_it():
    passing = "try: del table", "except NameError: pass", "cache.update(is_busy=False)"
    suppressing = "with contextlib.suppress(OSError): os.remove('scratch')"
    assert total_after_cancelling(*passing, suppressing, "os.stat('open')") == 4


@known_bug
@case("wrong")
def worker_refuses_after_a_cleanup_has_kept_a_fallback_with_no_error():
    with contextlib.suppress(sk.PlanError):
        assert total_after_cancelling("cache.setdefault('gain', locals().get('table', 0))") == 4


if __name__ == "__main__":
    main()
