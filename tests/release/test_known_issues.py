"""The expected failures, the journal and docs/known-issues.md say the same."""

import re

from tests.support.collecting import ROOT, cases_in

ENTRIES = {path.name: path.read_text() for path in (ROOT / "journal/bugs").glob("*.md")}
CLOSED = re.compile(r"State: (fixed|a limit, and not a bug of ours)\.")
UNFIXED = {name for name, text in ENTRIES.items() if not CLOSED.search(text)}
FAILING = {
    case.name
    for path in (ROOT / "tests").rglob("cases_*.py")
    for case in cases_in(path)
    if case.is_known_bug
}


def failing_cases_of(entry):
    return FAILING & set(re.findall(r"\w+", ENTRIES[entry]))


def test_each_expected_failure_belongs_to_a_bug_that_is_not_fixed():
    assert FAILING - set().union(*map(failing_cases_of, UNFIXED)) == set()


def test_each_bug_that_is_not_fixed_has_an_expected_failure():
    assert [entry for entry in sorted(UNFIXED) if not failing_cases_of(entry)] == []


def test_the_manual_lists_the_bugs_that_are_not_fixed():
    page = (ROOT / "docs/known-issues.md").read_text()
    assert set(re.findall(r"journal/bugs/([\w-]+\.md)", page)) == UNFIXED


def test_every_entry_of_the_journal_is_in_its_index():
    journal = ROOT / "journal"
    indexed = set(re.findall(r"\(([\w/-]+\.md)\)", (journal / "README.md").read_text()))
    assert {str(x.relative_to(journal)) for x in journal.rglob("*.md")} - indexed == {"README.md"}


def test_every_bug_says_who_found_it():
    assert [entry for entry, text in sorted(ENTRIES.items()) if "\nFound by " not in text] == []
