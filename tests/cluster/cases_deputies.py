"""Who repairs a cluster's store when the head cannot."""

import contextlib
import os
import signal
import subprocess
from pathlib import Path

import skerry as sk
from tests.support.cases import TRIGGER, case, main, own_network
from tests.support.scenes.stores import SKERRY, at_home, chunk_files, comes, noise, store, until


@case("promise", seconds=240, long=True)
def nobody_repairs_a_cluster_while_the_heads_disk_server_is_paused():
    """That disk counts as away, so another machine must have its copies made again. In the control
    the paused server is a follower's."""
    own_network()
    at_home()
    os.environ["RAY_USAGE_STATS_ENABLED"], head, nodes = "0", "127.0.0.2:24000", {}

    def have_joined():
        said = subprocess.run([*SKERRY, "status", head], capture_output=True, text=True).stdout
        return all(f"127.0.0.{k}" in said for k in (2, 3, 4))

    def server_of(name):
        """It is the node's child that has been given the folder."""
        pid = nodes[name].pid
        children = Path(f"/proc/{pid}/task/{pid}/children").read_text().split()
        given = {int(x): Path(f"/proc/{x}/cmdline").read_text().split("\0") for x in children}
        return next(pid for pid, words in given.items() if os.path.abspath(name) in words)

    with contextlib.ExitStack() as stack:
        for k, name in enumerate("abc"):
            words = f"--head {head} --data {name} --name {name} --interface 127.0.0.{2 + k} "
            words += f"--ports {24000 + 200 * k}-{24199 + 200 * k} --cores 1 --memory 1GiB"
            command = [*SKERRY, "node", *words.split(), "--repair-after=2"]
            nodes[name] = stack.enter_context(subprocess.Popen(command))
            stack.callback(nodes[name].terminate)
        until(have_joined, 90, pause=2)
        store("init", head)
        with sk.Mesh(3, cluster=head):
            for k in range(12):
                sk.save(sk.asarray(noise(300, 300, seed=k)), f"x{k}")
        paused, *others = "abc" if TRIGGER else "cab"
        os.kill(pid := server_of(paused), signal.SIGSTOP)
        stack.callback(os.kill, pid, signal.SIGCONT)
        is_repaired = comes(lambda: chunk_files(others[0]) == chunk_files(others[1]), seconds=50)
        assert is_repaired, "no copy was made again in 50 s"


if __name__ == "__main__":
    main()
