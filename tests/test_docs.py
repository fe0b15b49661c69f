import re

from docs import write_rules


def test_the_table_of_rules_is_up_to_date():
    assert write_rules.PAGE.read_text() == write_rules.page(), "run `make docs`"


def test_the_example_of_placements_runs():
    page = write_rules.PAGE.with_name("placements.md")
    (code,) = re.findall(r"```python\n(.*?)```", page.read_text(), re.DOTALL)
    exec(code, {})


def test_the_example_of_users_functions_runs():
    page = write_rules.PAGE.with_name("numpy-functions.md")
    (code,) = re.findall(r"```python\n(.*?)```", page.read_text(), re.DOTALL)
    exec(code, {})
