"""`skerry node`"""

import signal
from pathlib import Path
from typing import Any

import click

from skerry.cluster.local import machine_memory, usable_cores
from skerry.cluster.remote import secret
from skerry.cluster.remote.protocol import parse_places
from skerry.node.config import Config, claim_all, lasting_name, own_address, parse_ports
from skerry.node.daemon import Node
from skerry.node.racks import own_rack
from skerry.tools.cli import _options
from skerry.tools.cli._options import count, option, size


@click.command("node")
@option("--head", required=True, metavar="HOST[,HOST...]", help="Who may be the head, in order.")
@_options.data
@option("--interface", help="Its name or address. By default, the one that faces the head.")
@option("--ports", type=parse_ports, default="7400-8399", metavar="A-B", help="All that it uses.")
@option("--name", help="Unique and lasting. By default, the last used with --data, or the host's.")
@count("--cores", default=usable_cores(), show_default="all", help="Cores to offer.")
@size(
    "--memory", default=str(machine_memory() * 85 // 100), show_default="85%", help="For workers."
)
@option("--patience", default=20.0, metavar="SECONDS", help="How long any machine may be silent.")
@option(
    "--grace",
    type=click.FloatRange(0, 86400),
    default=0.0,
    metavar="SECONDS",
    help="After SIGTERM, how long its ranks have to move.",
)
@_options.rack
@_options.repair_after
@_options.secret_file
def main(head: str, data: list[Path], interface: str, ports: range, name: str, **rest: Any) -> None:
    """Make this machine part of a cluster.

    Run the same command on every machine, by srun, pdsh, systemd or hand:

    \b
        skerry node --head alpha,beta --data /scratch/skerry

    The first host listed becomes the head; if it is lost, the rest re-form on the next. One that
    has another range of ports is listed as HOST:FIRST. The node stays in the foreground, and
    rejoins after being cut off. Keep --patience above any mesh's deadline.

    Every machine and every driver needs the same secret file, which is made if it is missing: copy
    it, unless home folders are shared. Then, in Python: sk.Mesh((4, 8), cluster="alpha,beta")
    """
    _options.require_ray()
    heads = parse_places(head, ports[0])
    address, folder = own_address(interface, heads), claim_all(data)
    rest["rack"] = own_rack(rest["rack"], folder)
    name = lasting_name(folder, address, ports, name)
    _options.exit_on_signals()
    secret_file = secret.location().absolute()
    node = Node(Config(heads, name, address, ports, folder, secret_file=secret_file, **rest))
    if rest["grace"]:
        signal.signal(signal.SIGTERM, lambda *_: node.give_notice())
    node.run()
