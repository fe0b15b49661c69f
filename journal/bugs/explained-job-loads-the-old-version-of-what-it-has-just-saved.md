# Explained job loads the old version of what it has just saved

Kind: promise. State: fixed.

Found by a model tester who wrote none of the library.

## How it shows, and why

P42, and docs/explain.md: "A job can open what it has only planned to write if that is a
save". Plain use: a job saves on one mesh, and loads on the next.

If an older version is in the store, as from a small trial, the rest of the job is planned with
that one's shape, and nothing says so. Expected: the real run's bytes moved and at least its
peak. Got: nothing moved, and a lower peak. With no older version it raises `StoreError`.

Cause: `_imagined` in driver/data/saving.py is kept by program, and not by the explanation and
the store. Other writes that are only counted leave the old data in view too.

## The fix

What an explained job pretends to save is kept by the explanation and the store, so its later meshes load that.

## Tests

`tests/tools/cases_dry_runs.py`: `explained_job_loads_the_old_version_of_what_it_has_just_saved`.
