"""Harm to the links that leave this machine, for a cluster of real ones. It needs root.

    python -m tests.chaos.real.links cut 15000-15099 --seconds 30
    python -m tests.chaos.real.links damage 10.0.0.3

`cut` drops all that is sent from or to some ports. To cut MPI's fabric alone, start the nodes with
OMPI_MCA_btl_tcp_port_min_v4 and OMPI_MCA_btl_tcp_port_range_v4, and name those ports. `damage`
alters one large packet to an address, in a way that TCP's checksum cannot tell.
"""

import argparse
import fcntl
import json
import os
import select
import socket
import struct
import time

from skerry.cluster.remote.pilot import addresses_facing
from tests.support.network import ip

_TUNSETIFF, _BARE_PACKETS = 0x400454CA, 0x1001
_PASSED = 9  # the mark of a packet that has been through our hands
_LARGE = 1400  # bytes; between two machines that are not heads, only arrays make such packets


def divert(*selectors: str, source: str = "") -> int:
    """A file from which to read the packets that match. Once it is closed, they pass again."""
    wire = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(wire, _TUNSETIFF, struct.pack("16sH", b"harm", _BARE_PACKETS))
    ip(f"link set harm mtu 60000 up\nroute add default dev harm table 11 {source}")
    for selector in selectors:
        ip(f"rule add pref 10 fwmark 0/{_PASSED} ipproto tcp {selector} lookup 11")
    return wire


def cut(ports: str, seconds: float) -> None:
    divert(f"sport {ports}", f"dport {ports}")
    print(json.dumps({"time": time.time(), "event": "cut"}), flush=True)
    time.sleep(seconds)


def damage(address: str, seconds: float, count: int) -> None:
    # A link that is made meanwhile must not take the address of some other interface.
    (source,) = addresses_facing([address])
    wire, give_up = divert(f"to {address}", source=f"src {source}"), time.monotonic() + seconds
    onward = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    onward.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, _PASSED)
    while select.select([wire], [], [], max(0, give_up - time.monotonic()))[0]:
        p = os.read(wire, 65536)
        if p[0] >> 4 != 4:
            continue
        i = len(p) // 4 * 2
        if len(p) > _LARGE and p[i : i + 2] != p[i + 2 : i + 4]:
            onward.sendto(p[:i] + p[i + 2 : i + 4] + p[i : i + 2] + p[i + 4 :], (address, 0))
            print(json.dumps({"time": time.time(), "event": "damaged", "bytes": len(p)}))
            if not (count := count - 1):
                return
        else:
            onward.sendto(p, (address, 0))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.partition("\n")[0])
    parser.add_argument("harm", choices=("cut", "damage"))
    parser.add_argument("target", help="FIRST-LAST of the ports to cut, or an address")
    parser.add_argument("--seconds", type=float, default=30)
    parser.add_argument("--count", type=int, default=1, help="of the packets to damage")
    options = parser.parse_args()
    try:
        if options.harm == "cut":
            cut(options.target, options.seconds)
        else:
            damage(options.target, options.seconds, options.count)
    finally:
        ip("rule flush table 11")
