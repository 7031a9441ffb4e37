from collections.abc import Iterator
from concurrent.futures import Future
from pathlib import Path

import pytest

from needs import cores_of
from stage import HERE, Result, Stage, Story, missing_privilege

TARGET = HERE.parents[1] / "target"


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--tessera", type=Path, default=TARGET / "release/tessera", help="the build to try")
    parser.addoption(
        "--jobs", type=int, help="stories at a time (default: as many as have cores); a few can take 6 GB"
    )
    parser.addoption("--seconds", type=float, default=float("inf"), help="the time for all stories together")
    parser.addoption(
        "--logs", type=Path, default=TARGET / "reproductions", help="the folder for their output"
    )


@pytest.fixture(scope="session")
def results(request: pytest.FixtureRequest) -> Iterator[dict[Story, Future[Result]]]:
    """Begins the stories of all the tests that were selected, so that each test only waits for its own."""
    if why := missing_privilege():
        pytest.skip(f"the reproductions need root, for namespaces of their own, and `ip`: {why}")
    option = request.config.option
    if not option.tessera.is_file():
        pytest.fail(f"{option.tessera} is not there; run `make build`, or give --tessera", pytrace=False)
    stage = Stage(option.tessera.resolve(), option.logs, option.jobs, option.seconds)
    calls = [getattr(item, "callspec", None) for item in request.session.items]
    stories = [call.params["story"] for call in calls if call and "story" in call.params]
    widest_first = sorted(dict.fromkeys(stories), key=lambda story: -cores_of(story.script))
    yield {story: stage.schedule(story) for story in widest_first}
    stage.close()
