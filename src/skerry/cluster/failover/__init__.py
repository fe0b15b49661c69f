"""Failover as a pure state machine: `Failover.step(now, event)` returns a list of commands.

It decides what to do about a silent, slow or lost machine, a network partition and a cancellation.
Nothing here reads a clock, starts a thread or uses a socket, and `make lint` checks that.
`cluster.coordinator` performs the commands. Start reading at `state_machine.py`.
"""
