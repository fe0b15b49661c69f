"""The watcher judges a call by one block, though its worker goes on meanwhile."""

import os
import socket
import threading
from unittest import mock

import pytest

from skerry.shipping.checks.files import serving
from skerry.shipping.checks.files.serving import Slot
from skerry.system.file_calls import Use


@pytest.mark.parametrize("next_block", [0, 2], ids=["about to begin", "begun"])
@pytest.mark.parametrize("is_the_functions", [False, True])
def test_a_list_of_threads_that_is_being_rewritten_denies_nothing(next_block, is_the_functions):
    """The watcher reads the list just as the worker has emptied it for its next block. A function's
    own call keeps its block from ending, and is denied."""

    class Slots(list):
        def __getitem__(self, key):
            if isinstance(key, slice) and not is_the_functions:
                self[Slot.BLOCK] = next_block
            return super().__getitem__(key)

    thread, slots = threading.get_native_id(), Slots([0] * (Slot.UNWATCHED + 1))
    slots[Slot.BLOCK], slots[Slot.END_OF_UNWATCHED] = 1, Slot.UNWATCHED
    slots[Slot.THREAD] = thread * is_the_functions
    board = mock.Mock(slots=slots, touch=bytearray(99))
    (listener, kernel), (link, worker) = socket.socketpair(), socket.socketpair()
    with (
        listener,
        kernel,
        link,
        worker,
        mock.patch.object(serving, "seccomp") as seccomp,
        mock.patch.object(serving.file_calls, "uses_in", return_value=[(Use.OPEN, "/data/0")]),
    ):
        seccomp.receive = lambda _: worker.close() or mock.Mock(thread=thread)
        kernel.send(b".")
        serving._Server(listener.fileno(), board, os.getpid()).serve(link)
    assert seccomp.deny.called == bool(slots[Slot.TOUCH]) == is_the_functions
    assert seccomp.let_through.called != is_the_functions
