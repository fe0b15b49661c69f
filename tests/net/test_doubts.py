"""What a waiting rank says about a link to another machine."""

import socket

import numpy as np
import pytest

from skerry.net.sockets import SocketTransport
from skerry.net.transport import Endpoint, Peers, Tag


@pytest.mark.parametrize("comes_back", [True, False])
def test_a_peer_that_refused_a_call_is_not_cut_off_once_it_is_only_busy(comes_back):
    """Its kernel takes the next call, but one long call of NumPy's keeps it from answering."""

    def on_partition(cut, doubted):
        reports.append(cut)
        if comes_back:
            theirs.listen()
        if len(reports) == 7:
            raise EOFError

    with socket.socket() as theirs:
        theirs.bind(("127.0.0.1", 0))
        ends = [Endpoint(k, 0, theirs.getsockname(), "", False) for k in range(2)]
        reports, peers = [], Peers(0, ends, bytes(32), deadline=2)
        transport = SocketTransport(peers, [], lambda _: None, on_partition, awaits_links=True)
        with pytest.raises(EOFError):
            transport.transfer(Tag(1, 0), [], [(1, np.empty(1))])
    assert reports[-1] == (None if comes_back else 1)
