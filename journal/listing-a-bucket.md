# Opening a bucket by its listings

**Problem.** For [the order of saves](order-of-saves.md), a mesh read every record as it opened. In a bucket that is a request for each name, and a bucket that was down held the mesh up for 17 to 22 s.

## The decision

A mesh lists `records/`, `versions/` and `leases/`. A save then reads its own name's record, and believes it only if it still has the listed tag. It is then as it was before the call, so the rule is unchanged.
A record that has changed is covered by the listed folders: they name the saves that were being written, which may since have committed or been given up. That was what had stopped this design before.

What a save learns may be above its stamp, which was fixed at the call. The stamp is then raised. If a later call of the same mesh forbids that, the record stays unseen.

The opening retries a failed request for 1 s, and waits 4 s for a silent bucket's first answer. It then goes on trying in the background, as before.

| Option | Why not |
|---|---|
| The folders alone | A cancelled save leaves a reservation and no folder, so its rerun would be refused |
| Reading the record in the call | The call would wait for a bucket that is down, before the save's own wait |
| The same for folders and servers | A disk reads all its records for one request |

## What it costs

One more read, in a mesh's first save of a name that exists. A save is refused needlessly, once, if its name has a reservation with no folder and the record is rewritten after the opening. It keeps its data.

| Seconds to open, in turn, on a crowded computer | Before | After |
|---|---|---|
| 1,000 names in an imitation of S3 on the loopback | 9.1, 6.8, 3.9 | 0.30, 0.19, 0.21 |
| A bucket that refuses connections | 16.1 | 1.2 |

## Tests

`tests/io/store/test_order.py`. `test_order_model.py` now runs the real `Knowledge`, with listings and raised stamps, and `records.reaffirm`. It finds a loss if the tag is not checked.
