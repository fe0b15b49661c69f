# A package's object takes its connection for open on a worker

Kind: promise. State: fixed.

Found by the reader who wrote [this review](../readings/constants-and-singletons.md).

## How it showed

A package keeps an object in a global. It opens a database if its `path` is `None`, and then notes the path. The script had called it once.
On a worker it raised `AttributeError`, as it had a path and no connection. That worked at 212931b.

## Cause

[State is carried](../state-not-lines.md), and a public attribute that is assigned from an argument looks like a setting. So the path is sent, and the connection cannot be.

## Fix

An attribute or a global is a note if code tests it, and then calls a function that writes it together with something that cannot be sent (`Notes.of_opening` in `ops/shipping/guards.py`).
A worker that has `None` or `False` there opens its own, and [checks that it has come to the script's values](option-taken-for-a-note.md). A setter that only empties a cache does not count, so its setting still arrives.

That is done if the script's value seems to be the default. It is also done if the code would fail for want of the connection, and every argument that the opener uses is kept in an attribute that can be checked.
So a call with several defaults works again, and so does a path that the package works out.

What is left is a path that the script chose, for which the function is refused or raises. To open it, a worker would have to repeat a call of which there is no record. Passing the attribute as the argument
would be a guess at the other arguments, and at whether the opener rewrites it. Also left is an opener that has several values, of which one goes only into the connection: nothing shows what the script passed for it.
The function raises. At 212931b both ran with the default, which was right only if the script had that too. No fix is left to try that does not guess.

## Cost

A function that reaches such a note is [tried on made-up data](options-set-at-import.md), which takes about 0.2 s. That also refuses it if a worker has the default open, the script has another, and the sample shows it.
Where no trial can be made, as while another thread is computing, that worker goes on with its default and gives no error, as it did before. That belongs to the bug of options.

## Tests

`tests/api/test_openings.py`. `tests/api/test_constants.py` ("opens a package's default"). `tests/api/cases_shipping.py`: `packages_object_opens_its_own_connection_on_a_worker`, `database_that_a_worker_has_open_is_not_taken_for_the_scripts`,
`object_that_has_set_itself_up_with_two_defaults_runs_on_a_worker`, and as a known bug, `packages_object_opens_the_database_that_the_script_chose`.

## How it was closed

[A package's state is no longer copied](../declared-imports.md). An undeclared package is refused, and a declared one gets its state from `setup`. The scenarios are now in `tests/api/shipping/states_of_packages.py`.
