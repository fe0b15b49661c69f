from docs import write_rules


def test_the_table_of_rules_is_up_to_date():
    assert write_rules.PAGE.read_text() == write_rules.page(), "run `make docs`"
