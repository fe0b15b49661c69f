# The long tail of the main job

## The first question

On 486 machines a fifth of `run` passes between the two stages of a cycle, when no machine computes. How much of that is the rounds of small collectives, how much their bytes,
and how much the driver? Loopback has no latency and no tunnels, so one computer cannot say. Sixty-four machines are the fewest whose trees have two levels, as the full size's have.

## The second question

What does each change gain on real machines, whose hosts take pages back and steal time? One computer has neither. The same 64 machines run the old code and the new in turn.

## The third question

Does the whole job gain on 486 machines, where every phase ends with the slowest of them, and does a lost rack still stall its successors? The tails of 64 machines are far shorter, and four lost machines are no rack.
