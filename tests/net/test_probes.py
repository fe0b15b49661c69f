"""A probe tells whether a machine can be reached, even if that machine hangs up."""

import socket
import time

from skerry.system import watchdog
from skerry.system.linux import is_readable
from tests.support import network


def answers_after_a_hang_up(is_cut):
    """A listener drops a caller who stays silent for too long, as a probe does."""
    with socket.create_server(("127.0.0.1", 0)) as listener:
        probe = watchdog.Probe(listener.getsockname())
        accepted, _ = listener.accept()
        assert probe.is_answered()
        if is_cut:
            network.drop(f"ipproto tcp dport {listener.getsockname()[1]}")
            while probe.is_answered():
                time.sleep(0.1)
        accepted.close()
        answers = []
        for _ in range(20):
            time.sleep(0.1)
            answers.append(probe.is_answered())
    assert set(answers) == {not is_cut}, answers


def test_a_hang_up_from_beyond_a_one_way_cut_is_no_answer():
    network.run_isolated(answers_after_a_hang_up, True)


def test_a_hang_up_is_no_sign_of_a_cut():
    network.run_isolated(answers_after_a_hang_up, False)


def test_nor_is_that_of_a_crowded_listener_which_drops_each_caller_before_our_next_look():
    with socket.create_server(("127.0.0.1", 0), backlog=0) as listener:
        listener.settimeout(30)
        with socket.create_connection(listener.getsockname()):  # which fills its queue
            assert is_readable(listener, 30)
            probe = watchdog.Probe(listener.getsockname())
            assert not probe.is_answered()  # as at the first look, on any real network
            listener.accept()[0].close()
        for _ in range(3):
            listener.accept()[0].close()
            time.sleep(0.1)
            assert probe.is_answered()
