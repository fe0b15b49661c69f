# Successors on 16 real machines

## The question

On stand-ins, a machine lost halfway costs 1.90 times with a restart, 1.62 with one spare's successor, and 1.42 with two spares sharing its ranks. There the successor has the waiting survivors' cores, and loopback for a link.
What does each cost where a spare has two cores, fetches 5.8 GB over a real link, and must touch its memory for the first time? And what do the logs cost a calm run on real disks?
Sixteen machines are the fewest on which a shard has eight holders. Each placement gets its own sixteen, so that they run side by side.
