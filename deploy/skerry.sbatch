#!/bin/bash
# Runs one script on a cluster that lasts as long as the Slurm job. Words go to `skerry run`:
#
#     sbatch --nodes=16 deploy/skerry.sbatch job.py --mesh 16x32 --recover -- --year 1998
#
# Submit it with `skerry` on PATH, from a folder that every node sees. The nodes' own disks go with
# the job, so saves go to ./skerry-store unless you give --store. See docs/deployment.md.
#
#SBATCH --job-name=skerry
#SBATCH --ntasks-per-node=1
#SBATCH --exclusive
#SBATCH --mem=0
#SBATCH --no-kill
set -euo pipefail

: "${SKERRY_INTERFACE:=}"     # such as ib0. By default, the network that Slurm itself uses
: "${SKERRY_FIRST_PORT:=7400}" # each node listens on a thousand from here
: "${SKERRY_PORT_STEP:=0}"    # 1000 if several of Slurm's nodes are one computer
: "${SKERRY_JOIN_SECONDS:=300}"

# The job cannot outlive this node, which runs the script, so it is the only head.
if [[ $SKERRY_INTERFACE ]]; then
    host=$(ip -4 -oneline address show "$SKERRY_INTERFACE" | awk -F '[ /]+' '{print $4; exit}')
else
    host=$(scontrol show node "$SLURMD_NODENAME" | sed -n 's/.*NodeAddr=\([^ ]*\).*/\1/p')
fi
head=$host:$SKERRY_FIRST_PORT

# Runs until its input ends. Ended by a signal instead, Slurm would report every job as an error.
node() {
    local first=$((SKERRY_FIRST_PORT + SKERRY_PORT_STEP * SLURM_NODEID))
    data=$(mktemp -d)
    trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$data"' EXIT
    skerry node --head "$head" --name "$SLURMD_NODENAME" --data "$data" \
        --ports "$first-$((first + 999))" --cores "$SLURM_CPUS_ON_NODE" \
        ${SKERRY_INTERFACE:+--interface "$SKERRY_INTERFACE"} &
    cat <&0 &
    wait -n
}
export -f node
export head SKERRY_INTERFACE SKERRY_FIRST_PORT SKERRY_PORT_STEP

# One node's end must not end the others: `--recover` carries on without it.
exec 3> >(exec srun --whole --cpu-bind=none --no-kill --kill-on-bad-exit=0 --wait=0 --label bash -c node)
nodes=$!
trap 'exec 3>&-; timeout 30 tail --follow --pid=$nodes /dev/null || true' EXIT

# A mesh would queue for ever for a node that never starts, so name those here.
absent() {
    comm -23 <(scontrol show hostnames | sort) \
        <(skerry status "$head" 2>/dev/null | awk '$NF == "up" {print $1}' | sort)
}
while missing=$(absent) && [[ $missing ]]; do
    if ((SECONDS > SKERRY_JOIN_SECONDS)) || ! kill -0 $nodes 2>/dev/null; then
        echo "These nodes did not join $head, and any reasons are above:" $missing >&2
        exit 1
    fi
    sleep 1
done

# No more nodes are coming, so a mesh that does not fit must not use up the job's time by queueing.
skerry run --cluster "$head" --store "$PWD/skerry-store" --queue-timeout 120 "$@" 3>&-
