# Dask's tasks cannot use the mesh that is waiting for them

Kind: hang. State: fixed.

Found by model testers who wrote none of the library.

## How it showed, and why

An operation computes a Dask operand while it holds the mesh's lock, so a task that uses one of our arrays waits for ever.

## What has been tried

Dask's own threads are now refused the mesh, with advice. To run the graph again on the caller's thread passed the cases, but ran finished tasks twice, so a sequential reader gave the next record. That was undone.

The threads of `Client(processes=False)` do not have the caller's context. So such a task waits for the mesh's lock a second at a time, and is refused once the holder is waiting for the client. That also covers tasks which `persist()` began earlier.
To run the graph on Dask's own threads instead would have missed those, and broken tasks that call `get_worker()`.

## Cost

At first any task that waited was refused, and a model tester showed that this failed unrelated jobs. Now one is refused only once every running task has been waiting for a mesh, and none has finished, for a second.
Another tester found that this hung again if the tasks share a lock: `tasks_that_use_the_mesh_under_a_lock_end`. So a task is also refused once none has finished for 20 s.
An unrelated task is thus still refused if the operand gets no thread, or has a task as slow as that.

## Tests

`operand_whose_task_uses_the_mesh_ends_under_a_client_of_threads`, `unrelated_job_of_a_client_waits_its_turn` and `clients_threads_may_use_the_mesh_that_waits_for_them`, in `tests/integrations/cases_tasks_that_use_a_mesh.py`.

## How it was closed

Those guesses refused a scalar of ours in a moved array, missed a thread that a task had started, and failed an unrelated job. They are deleted.
An operand is now [computed before the lock is taken](../foreign-arrays-first.md), so its tasks may use the mesh.
