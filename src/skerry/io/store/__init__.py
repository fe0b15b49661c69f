"""Saved arrays: immutable Zarr versions, and a record for each name that says which is current.

    protocol   who may vote, and how a record is committed. Pure, so a model can check it
    disks      folders, buckets, and the link to another machine's disk
    format     manifests, chunk grids and Zarr
    places     `Store`, which is the way in, and its kinds
    kinds      whether a folder is plain or holds stand-in disks
    catalog    names and versions, on top of `lookup`, `retention` and `access`
    saving     a whole save, for which `homes` chooses disks; `pins` holds what is being read
    knowledge  which saves a mesh has seen, and so may replace
    site       machines, racks and groups; `recollection` is what a driver remembers of them
    versions   what one save wrote, and the copies of its manifest
    owners     whose a name is; `standalone` and `cluster` find the machines' own disks
    chunks     the workers' part, with `writing` and `reading` for one file
    repair     lost copies and abandoned saves; `inventory` counts the copies, and `copies` makes
    more

Nothing is imported here: a disk server has no use for the workers' part.
"""
