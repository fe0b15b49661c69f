"""Saved arrays: immutable Zarr versions, and a record for each name that says which is current.

    protocol   who may vote, and how a record is committed. Pure, so a model can check it
    disks      folders, buckets, and the link to another machine's disk
    format     manifests, chunk grids and Zarr
    catalog    what the driver does around a save or a load; `chunks` is the workers' part
    repair     lost copies and abandoned saves

Nothing is imported here: a disk server starts without NumPy.
"""
