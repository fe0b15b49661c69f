# `region="auto"` put its values under the wrong dates

Kind: wrong. State: fixed.

Found by a tester of the connectors.

## How it showed

One script made a rolling forecast's template anew, with the same shape and later dates. Another filled days 25 to 29 with `region="auto"`,
and returned. In 22 of 72 stores its values lay under other days. 212931b has it too.

## Cause

What ties a write to its store is its draft, and xarray looks up the region before there is one. We noted the metadata that it read, but not the
coordinate's chunks, nor the units that it took from consolidated metadata. So a coordinate that was changed in place went unnoticed too.

An append depends on no chunk but those that it partly fills, which are merged. It does depend on the units of time. Those of dates were
compared, but those of durations were not, so lead times in days were appended to a new store that counted hours.

## Fix

An attempt keeps the chunks that xarray reads through it. For each coordinate that was read, `MetadataLast.rely_on_labels` notes the values in the
region, and how they are decoded. They are compared under the claim, and the write raises if they differ. Only the region is compared, so
another job may still append. A template compares them once it has noted its identity.
`identity.decoding` is now the one account of what a stored number stands for, and includes the units of durations.

## Cost

A write with `region="auto"` reads that part of each coordinate once more, while it has the claim. A delayed write now also raises if its
coordinates' calendar or packing has changed. If a coordinate's units or calendar differ from their copy in the consolidated metadata,
`region="auto"` is refused until that has been consolidated again, and the error says so.

## Tests

`tests/io/formats/test_moved_labels.py`.
