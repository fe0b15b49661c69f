"""Seeing into arrays, plans and running meshes. Nothing here is needed to compute.

This file imports nothing, so that the command line starts without the API.
The names that `skerry` exports from here are in `public`.
"""
