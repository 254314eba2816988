"""A service whose depth is one call in place of the baseline."""

import concurrent.futures
import threading

import pytest

from harness import wait_for
from service_fleet import POLICY, ServiceFleet

VALUABLE = {"X_Tariff_Value": 1000}


@pytest.fixture
def start(tmp_path):
    fleet = ServiceFleet(tmp_path)

    def with_keys(keys, replicas):
        fleet.start_routers(POLICY.replace("item_cost_us = 20", f"item_cost_us = 20, {keys}"))
        for _ in range(replicas):
            fleet.add_replica()
        fleet.await_depth("full", **VALUABLE)
        return fleet

    yield with_keys
    fleet.close()


def depths_called(fleet, word):
    return sorted(int(call.query["depth"]) for call in fleet.calls(word))


def deep_calls_get(fleet, status_for):
    for replica in fleet.replicas:
        replica.status_for = lambda call: status_for() if call.query["depth"] == "1000" else 200


def ask_until_called_deeply(fleet, word):
    """Returns that request's reply and calls."""
    def attempt():
        path = f"/{word}{len(fleet.calls())}/"
        reply = fleet.ask(path, **VALUABLE)
        return (reply, depths_called(fleet, path)) if 1000 in depths_called(fleet, path) else None

    return wait_for(attempt, "a deep call")


def test_each_request_is_one_call_at_the_depth_that_it_is_answered_at(start):
    fleet = start("one_call = true", 2)
    replies = [fleet.ask(f"/n{number}/", X_Tariff_Value=1000 * (number % 2)) for number in range(40)]
    items = [{"quick": 100, "full": 1000}[reply.headers["X-Tariff-Depth"]] for reply in replies]
    assert [depths_called(fleet, f"/n{number}/") for number in range(40)] == [[one] for one in items]
    assert set(items) == {100, 1000}

    deep_calls_get(fleet, lambda: 404)
    reply, calls = ask_until_called_deeply(fleet, "missing")
    assert (reply.status, calls) == (404, [1000])


@pytest.mark.parametrize("status, replicas", [(500, 1), (429, 2), (0, 2)])
def test_the_baseline_is_the_fallback_for_a_deep_call_that_fails(start, status, replicas):
    fleet = start("one_call = true", replicas)
    deep_calls_get(fleet, lambda: status)
    reply, calls = ask_until_called_deeply(fleet, "fails")
    assert (reply.status, reply.headers["X-Tariff-Depth"]) == (200, "quick")
    assert (reply.headers["X-Tariff-Stop"], calls.count(100)) == ("FAILURE", 1)


def test_another_replica_answers_for_a_deep_call_that_is_overdue(start):
    fleet = start("one_call = true", 2)
    answered = threading.Event()
    deep_calls_get(fleet, lambda: answered.wait(60) and 200)
    reply, calls = ask_until_called_deeply(fleet, "overdue")
    answered.set()
    assert (reply.status, reply.headers["X-Tariff-Depth"], calls) == (200, "quick", [100, 1000])


@pytest.mark.parametrize("status", [500, 429, 0, None])
def test_a_service_with_side_effects_is_never_called_again(start, status):
    fleet = start("one_call = true, second_calls = false", 2)
    refused = threading.Event()
    deep_calls_get(fleet, lambda: refused.wait(60) and 200 if status is None else status)
    reply, calls = ask_until_called_deeply(fleet, "once")
    refused.set()
    assert (reply.status, calls) == (503, [1000])


def test_a_replica_that_rejects_what_the_others_serve_stops_spoiling_answers(start):
    fleet = start("one_call = true", 3)
    fleet.replicas[0].status_for = lambda call: 404

    def hosts_of_answers():
        return {reply.headers["X-Tariff-Host"] if reply.status == 200 else None
                for reply in (fleet.ask(X_Tariff_Value=0) for _ in range(50))}

    wait_for(lambda: len(fleet.replicas[0].calls) >= 10 or not hosts_of_answers(), "calls to the sick one")
    wait_for(lambda: None not in hosts_of_answers(), "50 answers in a row")


def test_without_second_calls_requests_behind_slow_calls_are_served_and_called_once(start):
    fleet = start("one_call = true, second_calls = false", 1)
    slow_calls_end = threading.Event()
    fleet.replicas[0].status_for = lambda call: ("/slow" not in call.path or slow_calls_end.wait(60)) and 200
    with concurrent.futures.ThreadPoolExecutor(5) as pool:
        for _ in range(2):
            pool.submit(fleet.ask, "/slow", X_Tariff_Value=0)
        wait_for(lambda: len(fleet.calls("/slow")) == 2, "a slow call on each lane")
        behind = [pool.submit(fleet.ask, f"/behind{number}/", X_Tariff_Value=0) for number in range(3)]
        wait_for(lambda: fleet.ask("/tariff/health").status == 503, "the host to hand its work back")
        slow_calls_end.set()
    assert [reply.result().status for reply in behind] == [200] * 3
    assert len(fleet.calls("/behind")) == 3
