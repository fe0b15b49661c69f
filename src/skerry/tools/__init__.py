"""Seeing into arrays, plans and running meshes. Nothing here is needed to compute.

This file imports nothing, so that the command line and a node's daemons start without the API.
The names that `skerry` exports from here are in `public`.
"""
