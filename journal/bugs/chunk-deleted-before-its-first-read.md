# A chunk that is deleted from a bucket before its first read gives the fill value

Kind: wrong. State: open.

Found by a model tester who wrote none of the library.

## How it shows, and why

A script opens a Zarr array of over 1,000 chunks in a bucket. Another program, or plain zarr in the same script, then writes NaN over some chunks, which deletes them. The first read gives NaN with no error, where 12385896 raised.
The values are those that a later opening would give, so no versions are mixed. Such an array is [listed only as it is read](../late-listing.md), and a bucket keeps no trace of a deletion.

## The fix

None yet. Skerry's own writes are covered, as it lists each opening first. Every exact design that we know gives up something that works:

| Option | Its price |
|---|---|
| List at the opening, as before | ERA5 takes hours to open |
| Refuse any absent chunk | Every sparse archive needs `unchanging=True` |
| List at the opening if the first row has holes, and otherwise refuse an absent chunk | One more request for each variable, and an archive with a missing day needs `unchanging=True` |

## Tests

`chunk_that_is_deleted_from_a_bucket_before_its_first_read_raises`
