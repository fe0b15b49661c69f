"""Running a stage on one rank.

`boxes` finds the box of every member that each tile needs. `patches` turns views into addresses.
`lowering` makes the list of calls that a tile takes, once, and `running` goes through the tiles.
"""
