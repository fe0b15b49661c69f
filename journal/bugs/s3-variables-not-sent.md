# Only five of the driver's `AWS_*` variables reached the workers

Kind: promise. State: fixed.

Found by a tester of the connectors.

## How it showed

With `AWS_DEFAULT_REGION`, the driver reached its bucket, and a cluster's workers signed for the wrong region. `storage_options={"endpoint_url": ...}` beside `AWS_ENDPOINT_URL` raised. 212931b does the same.

## Cause

Five names were passed on, in one spelling each.

## Fix

The variables for regions, endpoints, signing and encryption go too, and each option is brought to one spelling. Those that name a file or a service of one machine stay behind, and data.md now says which go.

## Cost

None.

## Tests

`test_workers_are_sent_each_of_the_usual_variables_for_s3` in `tests/io/formats/test_files.py`.
