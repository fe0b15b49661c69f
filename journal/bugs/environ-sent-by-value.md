# A function that held `environ` took every credential along

Kind: security. State: fixed.

Found by a model tester.

## How it showed

After `from os import environ`, a cluster's workers had all the keys in the analyst's shell.

## Cause

The object was pickled by value, past the filter of variables.

## Fix

`os.environ`, `os.environb` and `posix.environ` go by name, as other holders of settings do. A dict that the user has copied from them is still the user's own data, and is sent.

## Tests

`function_that_holds_environ_takes_every_credential_to_the_cluster`.
