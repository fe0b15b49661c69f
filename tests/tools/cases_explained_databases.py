"""Explaining a job changes no database that the script has open."""

import contextlib
import sqlite3
from pathlib import Path

import skerry as sk
from tests.support.cases import case, main

REFUSALS = sk.MeshError, sk.StoreError, sk.PlanError, ValueError, TypeError


@case("lost", seconds=60)
def a_table_that_was_open_before_a_look_gets_no_zeros():
    """The look has not seen it opened."""
    with open("totals.csv", "w") as table, sk.Mesh(1), contextlib.suppress(*REFUSALS):
        sk.explain(lambda: print(float(sk.ones(4).sum()), file=table), past_reads=True, show=False)
    assert not Path("totals.csv").read_text(), "it has a total that was made up"


@case("lost", seconds=60)
def rows_outlast_an_explained_job_that_closes_their_connection():
    """Cause: its row is refused, so it closes without its commit."""

    def job():
        with contextlib.closing(runs), runs:
            runs.execute("INSERT INTO years VALUES (?)", [float(sk.ones(4).sum())])

    runs = sqlite3.connect("runs.db")
    runs.executescript("CREATE TABLE years (year); BEGIN; INSERT INTO years VALUES (1998)")
    with sk.Mesh(1), contextlib.suppress(sqlite3.OperationalError):
        sk.explain(job, show=False, past_reads=True)
    with contextlib.suppress(sqlite3.ProgrammingError):  # Only its owner may commit the row.
        runs.commit()
    rows = list(sqlite3.connect("runs.db").execute("SELECT * FROM years"))
    assert rows == [(1998,)], f"the table holds {rows}"


@case("lost", seconds=60)
def a_database_that_the_job_attaches_gets_no_zeros_from_an_explanation():
    """SQLite opens it in C."""

    def job():
        total = float(sk.ones(4).sum())
        with sqlite3.connect(":memory:") as own:
            own.execute("ATTACH 'runs.db' AS old")
            own.execute("UPDATE totals SET total = ?", [total])

    runs = sqlite3.connect("runs.db")
    runs.execute("CREATE TABLE totals AS SELECT 4 AS total")
    with sk.Mesh(1), contextlib.suppress(sqlite3.OperationalError):
        sk.explain(job, show=False, past_reads=True)
    assert (rows := list(runs.execute("SELECT * FROM totals"))) == [(4,)], f"it holds {rows}"


@case("lost", seconds=60)
def a_database_that_is_only_attached_gets_no_zeros_from_an_explanation():
    """Cause: a connection was guarded only if its main database was an old file."""

    def job():
        with runs:
            runs.execute("UPDATE totals SET total = ?", [float(sk.ones(4).sum())])

    runs = sqlite3.connect(":memory:")
    runs.executescript("ATTACH 'runs.db' AS old; CREATE TABLE old.totals AS SELECT 4 AS total")
    with sk.Mesh(1), contextlib.suppress(sqlite3.OperationalError):
        sk.explain(job, show=False, past_reads=True)
    assert (rows := list(runs.execute("SELECT * FROM totals"))) == [(4,)], f"it holds {rows}"


def database_with_a_waiting_row():
    runs = sqlite3.connect("runs.db", timeout=0)
    runs.executescript("CREATE TABLE years (year); BEGIN; INSERT INTO years VALUES (1998)")
    return runs


@case("lost", seconds=60)
def rows_outlast_an_explained_job_that_begins_again_after_its_commit_has_failed():
    """Cause: a `BEGIN` after a `COMMIT` is taken to end the transaction, though both may fail."""

    def job():
        with contextlib.suppress(sqlite3.OperationalError):
            runs.commit()
        runs.execute("BEGIN")

    runs, reader = database_with_a_waiting_row(), sqlite3.connect("runs.db")
    reader.executescript("BEGIN; SELECT * FROM years")
    with sk.Mesh(1), contextlib.suppress(sqlite3.OperationalError):
        sk.explain(job, show=False)
    assert list(runs.execute("SELECT * FROM years")), "the row has gone"


@case("wrong", seconds=60)
def a_real_rollback_works_after_an_explained_job_has_turned_query_only_off():
    """Cause: the connection is taken for another, so it keeps the look's authoriser."""

    def job():
        runs.execute("PRAGMA query_only = 1")
        runs.execute("SELECT * FROM years").fetchall()
        runs.execute("PRAGMA query_only = 0")

    runs = database_with_a_waiting_row()
    with sk.Mesh(1):
        sk.explain(job, show=False)
    runs.rollback()
    assert not list(runs.execute("SELECT * FROM years")), "the rollback was ignored"


@case("lost", seconds=60)
def the_users_own_authoriser_outlasts_an_explanation():
    """Cause: a connection has one authoriser, and the look's cannot ask for the one before it."""

    def forbid_deleting(action, *_):
        return sqlite3.SQLITE_DENY if action == sqlite3.SQLITE_DELETE else sqlite3.SQLITE_OK

    runs = database_with_a_waiting_row()
    runs.set_authorizer(forbid_deleting)
    with sk.Mesh(1), contextlib.suppress(sk.PlanError):
        sk.explain(lambda: sk.ones(4).sum(), show=False)
    with contextlib.suppress(sqlite3.DatabaseError):
        runs.execute("DELETE FROM years")
    assert list(runs.execute("SELECT * FROM years")), "the row could be deleted"


@case("crash", seconds=60)
def a_query_that_is_being_read_goes_on_after_an_explanation():
    """Cause: setting `query_only` expires SQLite's statements."""
    with contextlib.closing(sqlite3.connect("runs.db")) as runs, sk.Mesh(1):
        runs.executescript("CREATE TABLE years AS VALUES (1), (2), (3)")
        with contextlib.suppress(sqlite3.OperationalError):
            for _ in runs.execute("SELECT * FROM years UNION ALL SELECT * FROM years"):
                sk.explain(lambda: sk.ones(4).sum(), show=False)
            return
    raise AssertionError("the query was aborted")


if __name__ == "__main__":
    main()
