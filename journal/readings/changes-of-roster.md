# Reading the fixes to changes of roster, and to records in doubt

## What broke

- Mended: [a refill or `--forget` brought back an earlier save](../bugs/refill-brought-back-an-earlier-save.md), and [a founding that was cut short had advice that did not work](../bugs/founding-could-not-be-begun-again.md). The second was new with these fixes.
- Open, and new with them: [a full newcomer and one crash stop loads](../bugs/full-newcomer-and-a-crash-stop-loads.md).
- Open, and older: [a waiting save blanks a damaged record](../bugs/waiting-save-blanks-a-damaged-record.md).

No single fault that was tried stopped loads, saves or repair.

## What held

- One damaged record beside a dead draft was mended. With a server also away, only that name was refused, and the error's advice cleared it.
- Guests saved, shared, loaded and verified on these servers and on those of e7555b1. `keys` gives only hashes, as the list of entries does. A guest's `ls` and `verify` showed nothing of another's lost save.
  A load of its guessed name says that it existed, which own-disks.md allows.
- `to_zarr(mode="w")` treated nine kinds of target that are no store as e7555b1 does.

## Only read

The spare inode, the drive that was given to another disk, and the second listing of stand-ins.

## Leads

- A founding that is cut short was not tried on a cluster whose other machines have yet to join. The refusal does not wait for them.
- A removal, or a change of readers, leaves no chunks. So it raises no doubt, and the same three faults should undo it. That was not run.
