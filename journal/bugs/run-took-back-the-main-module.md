# `skerry run` did not run a script quite as Python does

Kind: lost. State: fixed.

Found by a model tester.

## How it showed

Work that was left in a pool of processes was dropped, with status 0. After `os.chdir`, a path made from `__file__` named another folder's input. `logging.basicConfig` did nothing.

## Cause

`runpy.run_path` put the command's own `__main__` back at the script's last line, and was given the path as typed. The command had set up the root logger.

## Fix

The script's module stays `__main__`, with an absolute path. Skerry's messages have a handler of their own until the script sets up logging. A zipped or compiled script still goes through `runpy`.

That new module at first lacked `__cached__` and `__loader__`, and its `__builtins__` was a dict. It now has Python's.

## Tests

`tests/tools/cli/cases_scripts.py`: `run_gives_a_script_the_names_that_python_does`, `run_finishes_the_work_of_a_scripts_pool_of_processes`, `run_gives_a_script_its_own_folder_though_it_has_changed_to_another` and `run_lets_a_script_set_up_its_own_log`.
