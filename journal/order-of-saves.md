# The order of saves

## The problem

Of two saves at once, the one that began later was to win. Two machines share no clock, so [the earlier could win](bugs/held-save-with-its-clock-ahead.md), in silence. Three fixes had each disk time its arrivals, and none could help a folder or a bucket.

## The decision

A save replaces only what its mesh knew of when it was called. Whatever was known of had surely begun earlier, so the later save still wins, and no clock is asked. Anything else refuses the save, which is then written under another name.

- Knowledge comes only from what the script was told: a look that succeeded as the mesh opened, a load that returned, or a refusal that reached it. At first it also came from [a later look](bugs/late-look-passed-for-the-opening.md) and from [a refusal that another error hid](bugs/refusal-that-never-reached-the-script.md), and each lost saves.
- The knowledge is fixed at the call. What the mesh learns while the save waits does not count.
- Each disk checks it in the write that reserves the stamp, against the record and the reservation alike. The model checker finds a loss if only records are checked, or if the disks leave the check to the driver.
- One disk's objection is enough, as the others may be stale. So two saves that split the disks are both refused.
- A first stamp is above all that was seen. The model checker found that a stale disk could otherwise leave a save below one that it knew of.
- A reservation that was seen vouches for no lower stamp. It may be on one disk alone, and a later save on the others may then have a lower one.
- A save that `resume=` skips still reserves a stamp. Or one that was waiting, and had seen the standing version, would replace it.
- A mesh knows its own stamps by their nonce. It gives them out in the order of its calls.

Stamps still begin from the clock, so that they rise after a record is lost. They are compared with a call's in one place: a save is refused if a removal is above it. A wrong clock there costs a needless refusal, or a save that replaces nothing.

## Options

| Option | Why not |
|---|---|
| Reserve in the background at the call, as before | A save that waits for hours would refuse every other mesh's. Without it, the waiting one is refused, and the code is smaller |
| One counter for the whole store, read as the mesh opens | Opening would cost one read, and not one for each name. But every save would write that key, and stores would need converting |
| Read the records in the background, and wait for them at the first save | They might then include a save that began after ours |
| Let a save pass a reservation, and bar that one | It needs a promise from every voter. It would spare the one refusal after another script has died in its save |
| Ask the disks in turn, so that one of two racers wins | A further synced write in every save, and a stalled first voter would hold it up |

Only the chosen design was built, so these have no figures.

## What it costs

A mesh reads every record as it opens. That took 1.9 s for 10,000 names on four stand-in disks, on four busy cores. A bucket's were read [64 at a time](bugs/opening-read-a-bucket-one-name-at-a-time.md), and are now [only listed](listing-a-bucket.md). Scripts that share a name are refused once for each save that they have not seen. A save that was given up no longer climbs a little way above a later one that was given up too: it is refused.

## Tests

`tests/io/store/test_order.py`, and `tests/io/store/test_order_model.py` for every interleaving.
