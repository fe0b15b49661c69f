# A packed chunk of a template cannot be filled in parts

Kind: promise. State: open.

Found by a model tester who wrote none of the library.

## How it showed, and why

A region that is part of a new chunk with a `FixedScaleOffset` filter is refused, for a NaN that the data lacks. Since 574ed372, `filters.assign` checks the rest of the chunk, whose NaNs stand for what is yet to be written.
444eece wrote it, so this is a regression.

## Why the check stays

Without it the rest of the chunk turns from gaps into the filter's offset, as `a_region_does_not_turn_the_gaps_in_its_packed_chunk_into_values` shows.
That loses nothing if every other part is written later, but one write cannot know that it will be. The old bug was the worse.

No fix can pass both cases. Their first writes are alike, and no integer that the filter stores is read back as NaN. So that write must either raise or turn gaps into numbers.
To keep the part aside until its chunk is full would confirm a write that no other reader sees. The error now says what is wrong, and what to do.

## Still failing

`packed_template_is_filled_a_day_at_a_time`, in `tests/io/formats/cases_gaps_in_filters.py`.
