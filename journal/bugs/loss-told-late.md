# A loss was not told of until its successor had started

Kind: hang. State: fixed.

Found by the campaign, with seed 12116, as a near miss: a machine was given up at 16 s, and the warning came at 26.5.

The warning named the successor's machine, and so waited for that to start. A cold file system could have passed the promised 30 s. It now waits for 3 s at most.

The test is `test_a_loss_is_told_of_while_its_successor_is_slow_to_start`.
