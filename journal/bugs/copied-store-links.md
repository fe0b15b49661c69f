# A copied store shows its old version to other programs for ever

Kind: wrong. State: fixed.

Found by the outside check of 212931b.

## How it showed

After `scp -r` or `copytree`, `<store>/<name>` kept that day's version, whatever was saved later.

## Cause

The copy made each link a folder, and publishing never replaces anything but a link.

## Fix

A folder there whose metadata says that it is a version of that very name is renamed, with a
warning, and the link is made. Nothing is deleted.

## Cost

The copy keeps its room until someone deletes it.

## Tests

`a_copied_store_does_not_show_its_old_version_for_ever` in `tests/io/store/cases_names.py`.
