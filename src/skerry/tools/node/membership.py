"""One stay in one Ray cluster: this machine's Ray daemons and, on the head, the broker."""

import json
import os
import secrets
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import skerry
from skerry.booting import python_command
from skerry.cluster.remote import probes, secret
from skerry.cluster.remote.protocol import ANYONE, BROKER, NODE_VARIABLE, Place, connect
from skerry.linux import end_with_parent
from skerry.tools.node.config import Config, Port
from skerry.units import MiB

_FIRST_ANSWER = 90.0  # seconds for Ray to start
_RAY_SETTINGS = {
    "RAY_AUTH_MODE": "token",
    "RAY_USAGE_STATS_ENABLED": "0",
    # Near a full machine Ray would kill any mesh's actor. The kernel picks the greedy worker.
    "RAY_memory_monitor_refresh_ms": "0",
    "RAY_enable_worker_prestart": "0",
    "RAY_prestart_worker_first_driver": "0",
    "RAY_enable_metrics_collection": "0",
    "RAY_task_events_report_interval_ms": "0",
    # Ray tells every machine of each change on any other, by default in a message of its own.
    "RAY_gcs_resource_broadcast_max_batch_size": "1024",
    "RAY_gcs_resource_broadcast_max_batch_delay_ms": "500",
    # It would also ask each for its load every second, for an autoscaler that we do not run.
    "RAY_gcs_pull_resource_loads_period_milliseconds": "60000",
}


class Membership:
    """`head` is None on the head itself."""

    def __init__(self, config: Config, head: Place | None, term: str = "") -> None:
        self.head, self.term, self.ready = head, term or secrets.token_hex(8), False
        self._config, self._silent = config, 0.0
        self._folder = Path(tempfile.mkdtemp(prefix="skerry-", dir=_short_temporary()))
        self._log = self._folder / "start.log"
        self._processes = [self._run("run_ray", *self._ray_arguments())]
        if head is None:
            ports = (str(config.ports[p]) for p in (Port.RAY_HEAD, Port.RAYLET, Port.BROKER))
            self._processes.append(self._run("run_broker", config.address, *ports))

    def trouble(self, elapsed: float, key: bytes) -> str | None:
        if any(process.poll() is not None for process in self._processes):
            last = self._log.read_text(errors="replace").strip().splitlines()[-6:]
            return "Ray has ended here, saying:\n  " + "\n  ".join(last)
        if self._answers(key):
            self.ready, self._silent = True, 0.0
        else:
            self._silent += elapsed
        limit = self._config.patience if self.ready else _FIRST_ANSWER
        return f"Ray has not answered here for {limit:g} s" if self._silent >= limit else None

    def clean_up(self) -> None:
        """Once its processes have been killed."""
        for process in self._processes:
            process.poll()
        shutil.rmtree(self._folder, ignore_errors=True)

    def _answers(self, key: bytes) -> bool:
        place = self._config.place
        if self.head is not None:
            return probes.all_answer([place(Port.RAYLET)], 1.0)
        try:
            connect(place(Port.BROKER), key, ANYONE, BROKER, 1.0).sock.close()
        except OSError:
            return False
        return probes.all_answer([place(Port.RAYLET), place(Port.RAY_HEAD)], 1.0)

    def _run(self, module: str, *arguments: str) -> subprocess.Popen[bytes]:
        with self._log.open("ab") as log:
            return subprocess.Popen(
                python_command(f"skerry.tools.node.{module}", *arguments),
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=self._environment(),
                preexec_fn=end_with_parent,
            )

    def _environment(self) -> dict[str, str]:
        config, ports = self._config, self._config.mesh_ports
        own = {"name": config.name, "memory": config.memory, "data": str(config.data)}
        own |= {"disk_port": config.ports[Port.DISK], "ports": [ports.start, ports.stop]}
        paths = [str(Path(skerry.__file__).parents[1]), os.environ.get("PYTHONPATH")]
        environment = _RAY_SETTINGS | dict(os.environ)
        for name in ("RAY_AUTH_TOKEN", "RAY_ADDRESS"):  # they would be another cluster's
            environment.pop(name, None)
        return environment | {
            "RAY_AUTH_MODE": "token",
            "RAY_AUTH_TOKEN_PATH": str(config.secret_file),
            "RAY_TMPDIR": str(self._folder),
            "PYTHONPATH": os.pathsep.join(filter(None, paths)),
            secret.VARIABLE: str(config.secret_file),
            NODE_VARIABLE: json.dumps(own),
        }

    def _ray_arguments(self) -> list[str]:
        config, ports = self._config, self._config.ports
        options = {
            "node-ip-address": config.address,
            "num-cpus": config.cores,
            "num-gpus": 0,
            "object-store-memory": 80 * MiB,  # the least allowed: no array goes through it
            "temp-dir": self._folder / "r",  # Ray opens this one to all, so it is inside ours
            "labels": f"skerry-joined={time.time_ns()}",
            "include-log-monitor": "false",
            "node-manager-port": ports[Port.RAYLET],
            "object-manager-port": ports[Port.OBJECTS],
            "dashboard-agent-listen-port": ports[Port.AGENTS],
            "dashboard-agent-grpc-port": ports[Port.AGENTS + 1],
            "runtime-env-agent-port": ports[Port.AGENTS + 2],
            "metrics-export-port": ports[Port.AGENTS + 3],
            "min-worker-port": config.ray_ports[0],
            "max-worker-port": config.ray_ports[-1],
        }
        if self.head:
            role = ["--address={}:{}".format(*self.head)]
        else:
            role = ["--head", f"--port={ports[0]}", "--include-dashboard=false", "--no-monitor"]
        return ["start", "--block", *role, *(f"--{key}={value}" for key, value in options.items())]


def _short_temporary() -> str:
    """Ray keeps Unix sockets there, and their paths are limited to 107 bytes."""
    return folder if len(folder := tempfile.gettempdir()) < 24 else "/tmp"
