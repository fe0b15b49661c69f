# Functions that the user vouches for

## The problem

One function of the user's turned off both cheap recoveries. A loss restarted every worker if the function's result had been dropped, since repeating it could overwrite newer files. A rerun under `resume=` redid all that followed it.

## The options

| Option | Why it was or was not chosen |
|---|---|
| Take a function for pure if the watcher saw it use no file | A clock, a variable or a server leaves no sign there, and a rerun must decide before the function has run |
| Mark each function | Most reach Skerry through xarray, where there is no argument for it |
| `Mesh(pure=True)` | Chosen |

Skerry's own closed functions already had both recoveries. So `Captured.is_pure` is true of those and of any that is vouched for, and both mechanisms ask only that.
The watcher, the audit and the successors' checksums stay on, so a wrong word is still caught within a run wherever it was before. Across runs nothing can catch it.

A function's key is its snapshot, which has its code, its values and the user's modules. It leaves out `sys.argv` and the environment, since a batch system changes those at every run.

| | Without | With |
|---|---|---|
| Restarts of all workers, at a loss beside a function | 1 | 0 |
| The share of the job that a rerun does, after a kill at 90% | 1 | 0.33 |

## A wrong guess

I guessed that a function could import a module of the user's from the disk as it ran, which its key would miss, and wrote a guard. Workers refuse any such module that was not sent, so the guard went.

## What is left

- `local_map` is never reused.
- With `setup` or `imports` no function is reused, since a declared module may have been edited.
- A loss during an audit still restarts everyone, and a loop that reads a function's result in each turn is audited in each.

## Tests

`tests/driver/recovery/test_pure.py`, and the campaign's `pure` lane.
