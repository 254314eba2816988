import pytest

from harness import SMALL_FLEET, Fleet


def pytest_configure(config):
    config.addinivalue_line("markers", "faults: a slow scenario with faults on real processes")


@pytest.fixture(autouse=True)
def own_state_folder(tmp_path_factory, monkeypatch):
    """Coordinators without --data must not find an earlier test's versions, or write to the user's folder."""
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path_factory.mktemp("state")))


@pytest.fixture
def make_fleet(tmp_path_factory):
    """Starts fleets from a scenario's text and flags for `tariff demo`."""
    fleets = []

    def make(scenario=SMALL_FLEET, flags=()):
        fleets.append(Fleet(tmp_path_factory.mktemp("fleet"), scenario, flags))
        return fleets[-1]

    yield make
    for started in fleets:
        started.close()


@pytest.fixture
def fleet(make_fleet):
    """A small fleet that the test may change or break."""
    return make_fleet()


@pytest.fixture(scope="module")
def shared_fleet(tmp_path_factory):
    """The same for a whole file of tests, each of which leaves it as it was."""
    started = Fleet(tmp_path_factory.mktemp("fleet"))
    yield started
    started.close()
