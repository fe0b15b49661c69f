"""`ray start`, as a process of the node. Ray's daemons end when it does."""

from ray._private import services


def keep_loopback() -> None:
    """Given 127.0.0.1, Ray would listen where other machines can reach it. It has no option."""
    services.resolve_ip_for_localhost = lambda host: host


def main() -> None:
    from ray.scripts.scripts import main as ray_command

    keep_loopback()
    ray_command()
