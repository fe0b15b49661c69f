# Ray's head called clouds' metadata services

Kind: security. State: fixed.

Found by a model tester of 03a429b9, by reading Ray's source.

## How it showed

As it started, the head of `skerry node` or `skerry up` sent requests to 169.254.169.254, and would look up Google's name for that service.
So would every test that started a head outside a network namespace of its own. Ray looks only at an answer's status.

## Cause

Ray works out which cloud it is on before it looks at whether usage statistics are on. That part of its dashboard runs even with the dashboard off.

## Fix

Ray asks only if its home has no file of an autoscaler's. Its processes now have the node's private temporary folder as their home, with an empty such file. Workers keep the real home.
The one test that starts Ray by itself on the machine's own network does likewise.

## Cost

None.

## Tests

- `head_asks_no_clouds_metadata_service`
