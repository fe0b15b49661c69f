# Renaming the private words

**Problem.** "Cut", "look", "stamp", "seat" and "fault" each had several meanings, and "roster", "fleet" and "courier" told a newcomer nothing. Older entries of this journal keep the old words.

| Before | Now |
|---|---|
| roster; fleet; courier | membership; disk pool; hedged client |
| seat | voter state in the store, and position among a mesh's machines |
| stamp | commit ID in the store, and file version elsewhere |
| draft | staged write, or `PlanBuilder` in a rule |
| fault, in the data | deferred error |
| look | poll; `raise_if_failed` |
| cut | It is still a boundary between shards. Lineage is truncated, a link is partitioned, and a batch is split |
| twin; errand; shelve; laggard | clone; deferred task; write a checkpoint; straggler |
| successor; successions | replacement; coordinator |

Public names, stored keys and the store's requests keep their spelling: `recovery_counts["successors"]`, `records/roster`, `"stamp"` and `"seat"`. The review also wanted "boundary" for a shard's cut. That has one meaning now, and was left.

A script renamed tokens by folder, and wrapped the comments again. The longer words added 630 lines.

**What failed.** The types all checked, and yet no save worked. One keyword argument became a key of a stored record, and one named tuple was turned into such a record. Searching for every renamed keyword and every `_asdict` found those two, and the old releases' stores then opened as before.
