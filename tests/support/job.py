"""The pytest process that `tests.support.isolation` starts for a file.

It asks its parent which test to run next, and sends back every report.
"""

import os
import signal
import sys
from multiprocessing.connection import Connection

import pytest

_TIME_TO_EXIT = 20  # seconds, since a test may have left a thread that never ends


class Missing(pytest.Item):
    def runtest(self) -> None:
        pytest.fail("this test is collected only if other files are too", pytrace=False)


class Job:
    def __init__(self, parent: Connection) -> None:
        self._parent = parent

    def pytest_configure(self, config: pytest.Config) -> None:
        self._config = config

    @pytest.hookimpl(tryfirst=True)
    def pytest_runtestloop(self, session: pytest.Session) -> bool:
        if session.testsfailed:
            raise session.Failed("the file cannot be imported alone")
        items = {item.nodeid: item for item in session.items}

        def take() -> pytest.Item | None:
            self._parent.send(("next", None))
            if not (name := self._parent.recv()):
                return None
            return items.get(name) or Missing.from_parent(session, name=name, nodeid=name)

        item = take()
        while item:
            following = take()  # pytest keeps the fixtures that this will need.
            session.config.hook.pytest_runtest_protocol(item=item, nextitem=following)
            item = following
        return True

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        data = self._config.hook.pytest_report_to_serializable(config=self._config, report=report)
        self._parent.send(("report", data))

    def pytest_warning_recorded(self, warning_message, when: str, nodeid: str) -> None:
        if when == "runtest":  # The parent has seen the others.
            warning = warning_message
            text = f"{warning.category.__name__}: {warning.message}"
            self._parent.send(("warning", (text, warning.filename, warning.lineno, nodeid)))


def main() -> None:
    descriptor, *arguments = sys.argv[1:]
    del sys.argv[1:]
    os.set_inheritable(int(descriptor), False)
    parent = Connection(int(descriptor))
    status = pytest.main(arguments, plugins=[Job(parent)])
    parent.send(("finished", int(status)))
    signal.signal(signal.SIGALRM, signal.SIG_DFL)
    signal.alarm(_TIME_TO_EXIT)
