# With both systemd units, every analyst could read everybody's saves

Kind: security. State: fixed.

Found by a developer who settled [these suspects](../suspects-store.md).

## How it showed

By reading: both units ran as `skerry` with `/etc/skerry/secret`. Every analyst is given that secret, and runs
code as that account, so each had the disk servers' own rights. The command for admitting people also looked
for the secret in another place than the unit did.

## Cause

The store's unit was copied from the node's.

## Fix

The store's unit has an account and a secret of its own, and docs/own-disks.md says how to install it. It has
still never been started by systemd.

## Cost

A site that takes the new unit must make the account, give it the data folders with `chown -R`, and move the
secret. If analysts ever held that secret, it must make a new one and admit everybody again.

## Tests

`deploy/tests/test_manifests.py`: `test_the_store_shares_neither_account_nor_secret_with_the_cluster`.
