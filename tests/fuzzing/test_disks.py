"""Whatever arrives on a disk's socket, or is found in its files, does no harm."""

import contextlib
import itertools
import select
import socket
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from skerry.io.store.disks.disk import Disk
from skerry.io.store.disks.documents import StoredDocuments
from skerry.io.store.disks.volume import Folder
from skerry.io.store.format import shards
from skerry.io.store.format.codec import Encoder
from skerry.io.store.format.manifest import Saved
from skerry.io.store.locations import StandIns
from skerry.io.store.protocol.voter import Refused, Voter
from skerry.net import rpc, wire
from skerry.net.channel import Channel

KEY = "a" * 32
VERSION = f"{KEY}-{'0' * 16}-{'0' * 8}"
ESCAPES = ["", ".", "..", "../..", "../../../bait", f"{VERSION}/../../../bait", f"{VERSION}\n"]
PATHS = st.sampled_from([*ESCAPES, KEY, VERSION, f"{VERSION}/x/c.0"])
JSON = st.recursive(
    PATHS | st.none() | st.integers(-(2**63), 2**64 - 1) | st.text(max_size=5),
    lambda inner: st.lists(inner, max_size=3) | st.dictionaries(PATHS, inner, max_size=2),
    max_leaves=4,
)
METHODS = st.sampled_from(
    sorted({*Disk._METHODS, *Voter.READS, *Voter.WRITES, "get", "fetch", "_put"})
)


@pytest.fixture(scope="module")
def served(tmp_path_factory):
    root = tmp_path_factory.mktemp("served")
    (root / "bait").write_text("untouched")
    with contextlib.closing(StandIns(str(root), 1)) as store:
        yield root, store.addresses()[0]


def test_a_stranger_gets_nothing(served):
    _, address = served
    for wrong in (address._replace(secret=b"guess"), address._replace(name="machine-1")):
        with pytest.raises(OSError):
            wrong.open().call("seat")
    with socket.create_connection(address.server) as sock, pytest.raises(OSError):
        sock.recv(64)
        Channel(sock).put(rpc.Request("seat", []), 30)
        Channel(sock).take(rpc.Answer | rpc.Refusal, 30)


@settings(max_examples=3 * settings().max_examples)
@given(method=METHODS, arguments=st.lists(JSON, max_size=3), data=st.none() | st.binary())
def test_no_request_reaches_outside_the_disk(served, method, arguments, data):
    root, address = served
    with contextlib.closing(address.open()) as link:
        with contextlib.suppress(OSError):
            assert link.call(method, *arguments, *filter(None, [data])) != b"untouched"
        assert isinstance(link.call("versions"), dict)
    assert {path.name for path in root.iterdir()} <= {"bait", "machine-0"}
    assert (root / "bait").read_text() == "untouched"


@given(
    start=st.sampled_from([b"", b"\x92\xa7Request", b"\x92\xa7Request\x93\xa1x"]),
    text=st.binary(max_size=40) | st.just(b"\x91" * 90_000) | st.just(b"\xdd\xff\xff\xff\xff"),
)
def test_a_message_is_a_request_or_a_broken_connection(start, text):
    near, far = socket.socketpair()
    with near, far, contextlib.suppress(ConnectionError):
        near.sendall(wire.header_for(start + text) + start + text)
        near.shutdown(socket.SHUT_WR)
        assert isinstance(Channel(far).take(rpc.Request, 30), rpc.Request)


@pytest.mark.parametrize("length", [-1, 2**31 - 1, 2**62])
def test_a_server_gives_no_memory_to_a_wrong_length(served, length):
    with contextlib.closing(served[1].open()._borrow()) as channel:
        channel.put(rpc.Request("put", [f"{VERSION}/x/c.0"], length), 30)
        with pytest.raises(ConnectionResetError):
            channel.take(rpc.Answer | rpc.Refusal, 30)


def test_a_disk_does_not_acknowledge_a_chunk_that_fails_its_own_checksum(served):
    _, address = served
    sound, key = file_of(np.ones(4))[1], f"{VERSION}/x/c.0"
    with contextlib.closing(address.open()) as link:
        link.call("begin", {f"{VERSION}/x/zarr.json": "{}"})
        link.call("put", key, shards.crc(sound), sound)
        for request in ("put", key), ("repair", key), ("append", key, ("0" * 8, "", 0, 1, 1)):
            with pytest.raises(OSError, match="damaged"):
                link.call(*request, shards.crc(sound), sound[2:4] + sound[6:8] + sound[4:])
        assert link.call("get", key) == sound


def file_of(data, inner=4):
    saved = Saved(f"{VERSION}/x", (4,), "float64", 8, (4,), (1,), (), inner=(inner,))
    encoder, room = Encoder(saved), memoryview(bytearray(2**14))
    for chunk in data.reshape(-1, inner):
        encoder.add(chunk, room)
    content = bytes(encoder.piece(room))
    return saved.marked({(0,): (encoder.size, encoder.mark, ())}).file((0,)), content


def damaged(sound):
    """Every truncation, every flipped bit, and a few other accidents."""
    yield from (sound[:length] for length in range(len(sound)))
    for bit in range(8 * len(sound)):
        yield (int.from_bytes(sound) ^ 1 << bit).to_bytes(len(sound))
    yield from (sound + b"\0", sound * 2, bytes(len(sound)), b"\xff" * len(sound))


def test_any_damage_to_a_record_is_noticed(tmp_path):
    documents, path = StoredDocuments(Folder(tmp_path)), tmp_path / "records" / KEY
    documents.put("b" * 32, {"stamp": "1"})
    documents.put(KEY, {"stamp": "1"})
    for content in [*damaged(path.read_bytes()), path.with_name("b" * 32).read_bytes()]:
        path.write_bytes(content)
        with pytest.raises(Refused):
            documents.get(KEY)


@pytest.mark.parametrize("inner", [None, 4, 2])
def test_any_damage_to_a_file_is_noticed(inner):
    """A file of two chunks is two pages long, so only some of its accidents are tried."""

    def is_sound(content):
        def get(start=0, length=None):
            return content[start:][:length]

        with contextlib.suppress(ValueError):
            return b"".join(shards.sound_pieces(file, [get], shards.PAGE)) == sound
        return None

    if inner:
        file, sound = file_of(np.zeros(4), inner)
    else:  # as earlier releases wrote
        sound = bytes(32) + shards.crc(bytes(32)).to_bytes(4, "little")
        file = shards.File("", len(sound), sound[-4:].hex())
    assert is_sound(sound)
    for content in itertools.islice(damaged(sound), 0, None, 7 if inner == 2 else 1):
        assert is_sound(content) is None


def test_a_caller_that_a_flooded_disk_drops_calls_again(served):
    """A thousand ranks read a replicated array from one disk at once."""
    _, address = served
    with socket.create_server(("127.0.0.1", 0)) as listener, ThreadPoolExecutor(1) as pool:
        link = address._replace(server=listener.getsockname()).open()
        answer = pool.submit(link.call, "seat")
        listener.settimeout(5)
        listener.accept()[0].close()
        with listener.accept()[0] as caller, socket.create_connection(address.server) as disk:
            while not answer.done():
                for sock in select.select([caller, disk], [], [], 0.01)[0]:
                    (disk if sock is caller else caller).sendall(sock.recv(4096))
        assert "roster" in answer.result()
        link.close()
