# Checks of the promises, from outside

Every run of `make history` against [the list of promises](../docs/promises.md), the failed ones too.
