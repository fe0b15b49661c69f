# The main job in two thirds of its time, on real machines

## The first question

A rank of the real size computes for 37 s on a two-core machine, where its two stages alone take 29, and the slowest takes 47.
What else has those cores in each phase: the tunnels, sealing, the kernel's pages, or Python? Loopback has none of a real link's costs, so one computer cannot say.
Nine machines are the fewest on which a rank has four different neighbours, and eight peers for its second copies.
