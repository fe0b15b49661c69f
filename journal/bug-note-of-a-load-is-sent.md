# A package's object takes its connection for open on a worker

Kind: promise. State: partly fixed.

Found by the reader who wrote [this review](reading-constants-and-singletons.md).

## How it showed

A package keeps an object in a global. It opens a database if its `path` is `None`, and then notes the path. The script had called it once.
On a worker it raised `AttributeError`, as it had a path and no connection. That worked at 212931b.

## Cause

[State is carried](state-not-lines.md), and a public attribute that is assigned from an argument looks like a setting. So the path is sent, and the connection cannot be.

## Fix

An attribute or a global is a note if code tests it, and then calls a function that writes it together with something that cannot be sent (`Notes.of_opening` in `ops/shipping/guards.py`).
A worker that has `None` or `False` there keeps that, and so opens its own. A setter that only empties a cache does not count, so its setting still arrives.

This is done only if a worker is [sure to make that call](bug-option-taken-for-a-note.md), and the script's value is one that the call is passed or has by default. Otherwise a worker would open the default database
where the script had chosen another, and an error would become a wrong answer.

So what is left is a path that the script chose or that the package works out. It is still sent, and the function raises. To open it, a worker would have to repeat a call of which there is no record.

## Cost

A function that reaches such a note is [tried on made-up data](bug-options-set-at-import.md), which takes about 0.2 s. That also refuses it if a worker has the default open, the script has another, and the sample shows it.
Where no trial can be made, as while another thread is computing, that worker goes on with its default and gives no error, as it did before. That belongs to the bug of options.

## Tests

`tests/api/test_constants.py` ("opens a package's default"). `tests/api/cases_shipping.py`: `packages_object_opens_its_own_connection_on_a_worker`, `database_that_a_worker_has_open_is_not_taken_for_the_scripts`,
and as a known bug, `packages_object_opens_the_database_that_the_script_chose`.
Expected to fail too, in `tests/api/cases_shipping.py`: `object_that_has_set_itself_up_with_two_defaults_runs_on_a_worker`. It ran at 212931b, and is the price of [not guessing among several defaults](bug-option-taken-for-a-note.md).
