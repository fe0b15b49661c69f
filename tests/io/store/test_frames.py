"""Our frames of byte planes are Blosc's, and are the same whether or not a loop is compiled."""

import ctypes
import functools
import mmap

import numpy as np
import pytest
from numcodecs import blosc

from skerry.io.store.format import frames, shards
from skerry.io.store.format.codec import Encoder
from skerry.io.store.format.manifest import BLOSC, Saved
from skerry.layout.tiles import whole
from skerry.worker.loops import cache, compiler

SHAPE = 3, 5, 7, 67
VIEWS = [np.s_[:, :, :, :], np.s_[1:, 1:4, 2:, 3:36], np.s_[:, :, :, 66:], np.s_[:, :, 1:, :31]]


@functools.cache
def loop_for(wanted):
    code = compiler.compile_loop(wanted.assembly())
    pages = mmap.mmap(-1, len(code), prot=mmap.PROT_READ | mmap.PROT_WRITE | mmap.PROT_EXEC)
    pages[:] = code
    loop = cache.SIGNATURE(ctypes.addressof(ctypes.c_char.from_buffer(pages)))
    loop.pages = pages
    return loop


def smooth(dtype):
    x = 17 + np.random.default_rng(0).random((3, 6, 9, 70))
    return (x * (1 + 1j) if dtype in "FD" else x).astype(dtype)[:, 1:, 2:, 3:]


def frame_of(x):
    room = memoryview(bytearray(b"\xff" * (x.nbytes + 100)))
    return room[: frames.compress(x, room)]


def decoded(frame, x):
    return frames.decompress(frame, x.shape, x.dtype, memoryview(bytearray(x.nbytes)))


@pytest.mark.parametrize("dtype", "?bheifldFD")
@pytest.mark.parametrize("view", [np.s_[...], np.s_[::-1, :, :, ::2], np.s_[:, :, :, :9]])
def test_a_frame_is_the_same_with_or_without_a_loop_and_blosc_reads_it(monkeypatch, dtype, view):
    x = smooth(dtype)[view]
    monkeypatch.setattr(cache, "find", lambda _: None)
    plain = frame_of(x)
    monkeypatch.setattr(cache, "find", loop_for)
    assert frame_of(x) == plain and blosc.decompress(plain) == x.tobytes()
    chunk = decoded(plain, x)
    assert isinstance(chunk, frames.Planes)
    for box in VIEWS:
        got, want = np.zeros((2, *x.shape), dtype)
        frames.place(chunk, box, got[box])
        want[box] = x[box]
        assert got.tobytes() == want.tobytes()


@pytest.mark.parametrize("has_loop", [False, True])
@pytest.mark.parametrize("box", VIEWS)
def test_a_short_chunk_is_padded_with_zeros(monkeypatch, has_loop, box):
    monkeypatch.setattr(cache, "find", loop_for if has_loop else lambda _: None)
    x, padded = smooth("d")[box], np.zeros(SHAPE)
    padded[whole(x.shape)] = x
    room = memoryview(bytearray(b"\xff" * (padded.nbytes + 100)))
    assert room[: frames.compress(x, room, SHAPE)] == frame_of(padded)


def test_a_frame_is_the_same_if_numcodecs_hides_its_library(monkeypatch):
    monkeypatch.setattr(cache, "find", loop_for)
    usual = frame_of(x := np.where(smooth("d") < 17.5, smooth("d"), 0).round(2))
    monkeypatch.setattr(frames, "_lz4", lambda: None)
    assert frame_of(x) == usual and np.array_equal(decoded(usual, x), x)


@pytest.mark.parametrize("kind", ["doubles", "complex", "widened", "land", "integers"])
def test_a_frame_is_about_as_short_as_bloscs(kind):
    x = 17 + np.random.default_rng(0).random((200, 400))
    land = np.where(np.arange(400) < 150, np.nan, x)
    others = {"complex": x + 1j * x[::-1], "widened": x.astype("f").astype("d"), "land": land}
    x = (others | {"integers": (x * 1e4).astype(int), "doubles": x})[kind]
    assert len(frame_of(x)) < 1.02 * len(blosc.compress(x, b"lz4", 5, 1, 2**13))


@pytest.mark.parametrize("block", [2**13, 2**18])
def test_bloscs_own_frames_are_read(monkeypatch, block):
    monkeypatch.setattr(cache, "find", loop_for)
    x = np.tile(smooth("d"), 3)
    chunk = decoded(memoryview(blosc.compress(x, b"lz4", 5, 1, block)), x)
    assert np.array_equal(frames.elements(chunk, whole(x.shape)), x)


def test_a_frame_with_wrong_lengths_is_refused(monkeypatch):
    monkeypatch.setattr(cache, "find", loop_for)
    sound = bytes(frame_of(x := smooth("d")))
    last = 20 + 6 * (4 + x.size)  # the length of the first plane that is compressed
    for place in 16, 20, last:
        for word in 0, 7, x.size + 1, len(sound), 2**32 - 1:
            frame = sound[:place] + word.to_bytes(4, "little") + sound[place + 4 :]
            with pytest.raises(ValueError):
                decoded(memoryview(frame), x)


@pytest.mark.parametrize("codec", [None, BLOSC])
@pytest.mark.parametrize("together", [1, 2, 5])
def test_a_pieces_checksum_is_that_of_its_bytes(codec, together):
    saved = Saved("x", (5, *SHAPE), "float64", 8, (5, *SHAPE), (1,) * 5, (), codec=codec)
    encoder = Encoder(saved._replace(inner=(1, *SHAPE)))
    chunks = [smooth("d")[None], None, np.zeros((1, *SHAPE)), smooth("d")[None, :2], None]
    for start in range(0, 5, together):
        room = memoryview(bytearray(b"\xff" * 2**19))
        for chunk in chunks[start : start + together]:
            encoder.add(chunk, room)
        assert shards.crc(encoder.piece(room)) == encoder.checksum
