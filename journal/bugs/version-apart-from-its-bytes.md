# A web server's failures passed for absence, and its versions came apart from the bytes

Kind: wrong. State: fixed.

Found by a model tester of 444eece.

## How it showed

A 503, a 401, an empty answer or a short one gave fill values or garbage. Behind a cache, or within one second, old and new chunks were mixed.

## Cause

fsspec calls every failure "not found", drops the headers of an answer, and does not look at its length. We asked for the version in a second request, without the file's own options.

## Fix

`versions.asked_for` tells absent from forbidden and from failed. `reading/web.py` has aiohttp show it each answer, checks the range, and takes the version from there. `zarr/answers.py` checks every length. A server's second is let pass even if it sends an ETag.

The first form missed a NetCDF file's first block, which xarray fetches as it is unpickled. That is now fetched again. It also refused a server that sends its ETag with only some answers, as a tester found. Two versions are now compared by the best mark that both have.

## Cost

Chunks are asked for without gzip in transit. A worker fetches one more block of each remote NetCDF file. Opening a file that was written within the last second waits for that second.

## Tests

- `a_shard_that_arrives_empty_is_not_read_as_the_fill_value`
- `a_remote_netcdf_file_that_was_opened_with_a_token_is_watched`
- `a_chunk_that_changes_behind_a_web_cache_is_not_mixed_with_old_ones`
- `a_short_answer_for_a_remote_netcdf_file_is_not_read_as_data`
- `shards_are_read_from_a_server_that_ignores_ranges`
- `a_busy_web_server_is_not_taken_to_say_that_a_chunk_is_absent`
- `a_second_change_within_one_tick_of_a_server_is_seen`
- `zarr_opens_from_a_bucket_that_hides_which_keys_it_has`
- `test_new_bytes_are_noticed_though_a_cache_still_describes_the_old`
