"""Make this machine part of a cluster.

Run the same command on every machine, by srun, pdsh, systemd or hand:

    skerry node --head alpha,beta --data /scratch/skerry

The first host listed becomes the head; if it is lost, the rest re-form on the next. The node stays
in the foreground, and rejoins after being cut off. Every machine and every driver needs the same
secret file, which is made if it is missing: copy it, unless home folders are shared.
Then, in Python: sk.Mesh((4, 8), cluster="alpha,beta")
"""

import argparse
import os
from pathlib import Path

from skerry.tools.cli import _options


def add_arguments(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("--head", required=True, metavar="HOST[,HOST...]", help="who may be the head, in order")
    add(
        "--data",
        required=True,
        action="append",
        type=Path,
        metavar="DIR",
        help="for saved arrays, on a local drive. Repeat it for more, with the same one first",
    )
    add("--interface", help="its name or address (default: the one that faces the head)")
    add(
        "--ports",
        default="7400-8399",
        metavar="FIRST-LAST",
        help="all that it listens on (default: %(default)s). A head that has another range is "
        "listed as HOST:FIRST",
    )
    add(
        "--name",
        help="unique and lasting (default: the one last used with --data, or the host name)",
    )
    add("--cores", type=_options.positive, metavar="N", help="cores to offer (default: all)")
    add("--memory", type=_options.size, metavar="SIZE", help="for workers (default: 85%% of all)")
    add(
        "--patience",
        type=float,
        default=20.0,
        metavar="SECONDS",
        help="how long the head may be silent (default: 20). Keep it above any mesh's deadline",
    )
    add(
        "--repair-after",
        type=float,
        default=60.0,
        metavar="SECONDS",
        help="how long a machine may be away before its saved chunks are copied anew (default: 60)",
    )
    _options.add_secret_file(parser)


def run(arguments: argparse.Namespace) -> int:
    from skerry.cluster.local import allow_many_files, machine_memory
    from skerry.cluster.remote.protocol import parse_places
    from skerry.node.config import Config, claim_all, lasting_name, own_address, parse_ports
    from skerry.node.daemon import Node

    _options.require_ray()
    ports = parse_ports(arguments.ports)
    heads = parse_places(arguments.head, ports[0])
    address, data = own_address(arguments.interface, heads), claim_all(arguments.data)
    config = Config(
        heads=heads,
        name=lasting_name(data, address, ports, arguments.name),
        address=address,
        ports=ports,
        data=data,
        cores=arguments.cores or len(os.sched_getaffinity(0)),
        memory=arguments.memory or int(0.85 * machine_memory()),
        secret_file=arguments.secret_file.absolute(),
        patience=arguments.patience,
        repair_after=arguments.repair_after,
    )
    allow_many_files()
    _options.exit_on_signals()
    Node(config).run()
    return 0
