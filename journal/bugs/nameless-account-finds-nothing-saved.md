# A job whose account could not be looked up was told that nothing is saved

Kind: lost. State: fixed.

Found by a tester of the operator's tools.

## How it showed

While the site's directory of accounts did not answer, a job on a cluster's own disks found nothing saved. Its saves returned, and afterwards every load gave the older version. 212931b does the same.

## Cause

An account with no name goes by its number, and Python reports a failed look-up as no name. So the job worked in the namespace `~1234/`.

## Fix

If the account has no name, and `LOGNAME` or `USER` gives one that is not another account's, loads and saves on such a store raise `StoreError` and say what to set. The servers and people with certificates are not affected.

Still open: a container that has neither the account nor those variables. Nothing tells it from an account that has never had a name, and jobs of those run rightly today, as most of our tests with several people do.
The only fix is to refuse them all. `skerry store ls` shows saves that went astray, as `~1234/name`.

## Cost

A job that has always had a `USER` but no account must now set `SKERRY_USER` to its number. `skerry store` refuses likewise.

## Tests

In `tests/io/store/cases_outages.py`: `saves_are_not_hidden_while_the_directory_of_accounts_is_silent`. Expected to fail: `saves_are_not_hidden_from_a_container_that_has_only_the_accounts_number`.

## How it was closed

On machines' own disks, every account with no name must set `SKERRY_USER`. See [store-identity.md](../store-identity.md). The cases above are no longer expected to fail.
