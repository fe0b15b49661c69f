"""One stay in one Ray cluster: this machine's Ray daemons and, on the head, the gateway."""

import os
import secrets
import shutil
import site
import socket
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import skerry
from skerry.booting import python_command
from skerry.cluster import helpers, numerics
from skerry.cluster.remote import probes, secret
from skerry.cluster.remote.finding import CROWDED
from skerry.cluster.remote.holder import WITHOUT_UV
from skerry.cluster.remote.node_pilots import PORT_LABEL, STAY_LABEL
from skerry.cluster.remote.pilot import Host, PilotSettings
from skerry.cluster.remote.placement import software_labels
from skerry.cluster.remote.protocol import GATEWAY, Arrival, Place, StartPilot, connect
from skerry.net.channel import Channel
from skerry.node import ray_keys
from skerry.node.config import Config, Port
from skerry.node.output import bounded_log
from skerry.system.linux import end_with_parent
from skerry.units import MiB

_FIRST_ANSWER = 300.0  # seconds for Ray to start, on a busy machine or from a cold file system
_HEADS_ANSWER = 4.0  # seconds, as the gateway may be serving a crowd
_RAY_SETTINGS = {
    "RAY_USAGE_STATS_ENABLED": "0",
    # Ray has no process of ours to kill on a full machine. The kernel picks the greedy worker.
    "RAY_memory_monitor_refresh_ms": "0",
    "RAY_health_check_period_ms": "1000",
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
# Given 127.0.0.1, Ray would listen where other machines can reach it. A head can be told not to,
# but a follower cannot. It takes the address that faces its head, and does not recognise this name.
_LOOPBACK, _LOOPBACK_ALIAS = "127.0.0.1", "LOCALHOST"
_LOOPBACK_HEAD = {"RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER": "0"}
_LOOPBACK_FOLLOWER = {"GRPC_DNS_RESOLVER": "native"}


class Membership:
    """`head` is None on the head itself."""

    def __init__(self, config: Config, key: bytes, head: Place | None, term: str = "") -> None:
        self.head, self.term, self.ready = head, term or secrets.token_hex(8), False
        self._config, self._key, self._silent = config, key, 0.0
        self.stay = str(time.time_ns())  # until it ends
        self._folder = Path(tempfile.mkdtemp(prefix="skerry-", dir=_short_temporary()))
        self._log = self._folder / "start.log"
        self._processes: list[subprocess.Popen[bytes]] = []
        self._arrival: Channel | None = None
        try:
            self._start()
        except BaseException:
            self.clean_up()
            raise

    def _start(self) -> None:
        config = self._config
        self._keys = ray_keys.write(self._key, config.address, self._folder)
        home = quiet_home(self._folder)
        ray = [sys.executable, "-P", "-m", "ray.scripts.scripts"]
        self._processes.append(self._run([*ray, *self._ray_arguments()], **home))
        if self.head is None:
            ports = (str(config.ports[p]) for p in (Port.RAY_HEAD, Port.RAYLET, Port.GATEWAY))
            gateway = python_command("skerry.node.run_gateway", config.address, *ports)
            self._processes.append(self._run(gateway))

    def trouble(self, elapsed: float) -> str | None:
        if any(process.poll() is not None for process in self._processes):
            last = self._log.read_text(errors="replace").strip().splitlines()[-6:]
            return "Ray has ended here, saying:\n  " + "\n  ".join(last)
        asked = time.monotonic()
        if self._answers():
            self.ready, self._silent = True, 0.0
        else:
            self._silent += max(elapsed, min(time.monotonic() - asked, _HEADS_ANSWER))
        limit = self._config.patience if self.ready else _FIRST_ANSWER
        return f"Ray has not answered here for {limit:g} s" if self._silent >= limit else None

    def clean_up(self) -> None:
        """Once its processes have been killed."""
        self.stay = ""
        self._end_arrival()
        for process in self._processes:
            process.poll()
        shutil.rmtree(self._folder, ignore_errors=True)

    def gateway(self) -> Channel:
        host, first = self.head or self._config.place(Port.RAY_HEAD)
        return connect((host, first + Port.GATEWAY), self._key, GATEWAY, CROWDED)

    def new_pilot(self, order: StartPilot) -> helpers.Helper:
        config, environment = self._config, self._environment() | {"OPENBLAS_NUM_THREADS": "1"}
        with bounded_log(self._folder / "workers.log") as log:
            options: dict[str, Any] = {"stdout": log, "stderr": log, "cwd": "/", "env": environment}
            pilot = helpers.Helper("skerry.node.run_pilot", process_group=0, **options)
        memory = config.memory * order.cores // config.cores
        host = Host(order.id, config.name, config.address, order.cores, memory)
        pilot.tell(PilotSettings(order.driver_key, host, config.mesh_ports))
        return pilot

    def _answers(self) -> bool:
        place = self._config.place
        if self.head is not None:
            return probes.all_answer([place(Port.RAYLET)], 1.0) and (self.ready or self._is_known())
        try:
            connect(place(Port.GATEWAY), self._key, GATEWAY, _HEADS_ANSWER).sock.close()
        except OSError:
            return False
        return probes.all_answer([place(Port.RAYLET), place(Port.RAY_HEAD)], _HEADS_ANSWER)

    def _is_known(self) -> bool:
        """Ray answers here before its head has heard of us, and a mesh would be placed without."""
        try:
            if not self._arrival:
                self._arrival = self.gateway()
                self._arrival.put(Arrival(self.stay), _HEADS_ANSWER)
            if not (is_known := bool(self._arrival.receive(Arrival))):
                return False
        except OSError:
            is_known = False
        self._end_arrival()
        return is_known

    def _end_arrival(self) -> None:
        if self._arrival:
            self._arrival.close()
        self._arrival = None

    def _run(self, command: list[str], **variables: str) -> subprocess.Popen[bytes]:
        """Ray imports from the current folder, so that must be one where nobody else can write."""
        with self._log.open("ab") as log:
            return subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd="/",
                env=self._environment() | variables,
                preexec_fn=end_with_parent,
            )

    def _environment(self) -> dict[str, str]:
        config = self._config
        paths = [
            str(Path(skerry.__file__).parents[1]),
            *os.getenv("PYTHONPATH", "").split(os.pathsep),
        ]
        environment = _RAY_SETTINGS | dict(os.environ) | WITHOUT_UV
        for name in ("RAY_AUTH_TOKEN", "RAY_ADDRESS"):  # they would be another cluster's
            environment.pop(name, None)
        if config.address == _LOOPBACK:
            environment |= _LOOPBACK_FOLLOWER if self.head else _LOOPBACK_HEAD
        return (
            environment
            | self._keys
            | {
                # Ray gives a machine up after five such waits. Until then it may stall new meshes.
                # It gets twice our patience, as its links stay silent for a while after a cut.
                "RAY_health_check_timeout_ms": str(int(400 * config.patience)),
                "RAY_TMPDIR": str(self._folder),
                "PYTHONPATH": os.pathsep.join(map(os.path.abspath, filter(None, paths))),
                secret.VARIABLE: str(config.secret_file),
            }
        )

    def _ray_arguments(self) -> list[str]:
        config, ports = self._config, self._config.ports
        labels = {STAY_LABEL: self.stay, PORT_LABEL: str(ports[Port.NODE])}
        labels |= software_labels(numerics.versions() | numerics.packages())
        for k, name in enumerate(numerics.instruction_sets()):
            labels[f"skerry-runs-{k}"] = name.replace(" ", ".")
        options = {
            "node-ip-address": config.address,
            "node-name": config.name,
            "memory": config.memory,
            "num-cpus": config.cores,
            "num-gpus": 0,
            "object-store-memory": 80 * MiB,  # the least allowed: no array goes through it
            "temp-dir": self._folder / "r",  # Ray opens this one to all, so it is inside ours
            "labels": ",".join(f"{key}={value}" for key, value in labels.items()),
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
        if self.head and config.address == _LOOPBACK:
            del options["node-ip-address"]
            role = [f"--address={_LOOPBACK_ALIAS}:{self.head[1]}"]
        elif self.head:  # its certificate has its address, and not its name
            role = [f"--address={socket.gethostbyname(self.head[0])}:{self.head[1]}"]
        else:
            role = ["--head", f"--port={ports[0]}", "--include-dashboard=false", "--no-monitor"]
        return ["start", "--block", *role, *(f"--{key}={value}" for key, value in options.items())]


def quiet_home(folder: Path) -> dict[str, str]:
    """Variables for Ray. Even with no usage statistics, its head calls three clouds' metadata
    services, unless it finds this file in its home."""
    (folder / "ray_bootstrap_config.yaml").write_text("{}")
    return {"HOME": str(folder), "PYTHONUSERBASE": site.getuserbase()}


def _short_temporary() -> str:
    """Ray keeps Unix sockets there, and their paths are limited to 107 bytes."""
    return folder if len(folder := tempfile.gettempdir()) < 24 else "/tmp"
