"""Random programs that still fail, as the campaign printed them."""

from pathlib import Path

from tests.programs.campaign import replay
from tests.support.cases import case, known_bug, main


@known_bug
@case("promise", seconds=300)
def gather_from_a_spilled_table_spills_no_more_than_a_dry_run_says():
    """P169. The dry run's upper bound is 14.8 MB, and the workers spill 18.3."""
    report = replay(Path(__file__).with_name("open") / "290000200.txt", shrinks=False)
    assert not report.failed, report.failed


if __name__ == "__main__":
    main()
