# The lean save, hidden halos and fewer rounds, on 16 machines

## The question

On one computer, with paced links, a save costs a quarter of the processor time that it did, halos hide behind the arithmetic, and a cycle has a third of its rounds.
Do those gains survive real links, where a path is slow and the network itself takes much of a machine's two cores? And where does the time go then?
Loopback cannot say, as it has neither cost. Sixteen machines are the fewest on which a rank has four different neighbours and eight peers for its second copies.
