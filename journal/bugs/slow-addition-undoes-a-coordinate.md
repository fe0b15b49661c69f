# A slow addition undid a colleague's coordinate

Kind: lost. State: fixed.

Found by a model developer, who followed another's lead.

## How it showed, and why

A job added a variable with `mode="a"`, and so wrote the store's own `depth` again. A colleague meanwhile wrote other levels, with a variable on them. Both returned, and the old levels were back.
Values were compared only if both jobs had made or lengthened the array.

## Fix

A write of a whole coordinate notes the versions of its old chunks. Under the claim, if any has changed and the stored values are not ours, it raises and publishes nothing.
Versions alone would refuse two jobs that agree. Other variables are as before: the later write stands. So does a write that begins after the colleague's has ended, as that is how a coordinate is corrected.

## Cost

Two looks at each chunk of each coordinate that is written again, and in an object store a second's wait if one has only just been written. Not timed.

## Tests

`a_slow_addition_does_not_undo_a_colleagues_coordinate`.
