"""Launching hosts on a Ray cluster.

One *broker* runs beside Ray's head. It holds the Ray connection, queues the meshes of every driver,
and starts one actor for each machine and mesh. A driver's `RemoteLauncher` talks to it over an
authenticated link of our own, so the analyst's process never imports Ray, and outlives its head.
"""
