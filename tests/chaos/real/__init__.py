"""The same campaign on real machines, to a timetable of your own. See tests/chaos/README.md.

Each machine runs `watch.py`, and `strike.py` whenever a fault is due. Neither takes orders from the
network. Afterwards `merge.py` makes one record of all their folders, and has it checked.
"""
