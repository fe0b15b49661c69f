# Undecoded counts keep their fill value

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P41, P121. REGRESSION. A packed file is opened with mask_and_scale=False, masked, and its
gaps filled with its own _FillValue. Writing is refused. `checked_for_encoding` takes floats
with scale_factor in attrs for ones that xarray has just packed, though the _FillValue is in
attrs.

## Fix

The check wraps the coder that packs, in place of the next one. So it sees what xarray has just applied, and no longer guesses that from the dtype.

## Tests

`tests/integrations/cases_encodings_and_operands.py`: `undecoded_counts_keep_their_fill_value`.
