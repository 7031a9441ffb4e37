"""Each script beside this file stages one bug on real processes.

It exits with 0 if Tessera behaved rightly, with 1 if the bug showed, and otherwise it could not stage its fault.
"""

import re
from concurrent.futures import Future

import pytest

from stage import HERE, LIBRARY, ROOT, Result, Story, Verdict
from stories import OPEN_BUGS, OPEN_RACES, OTHER_STORIES

FILES = [path for kind in ("py", "sh") for path in HERE.glob(f"*/*.{kind}")]
SCRIPTS = sorted(str(path.relative_to(HERE)) for path in FILES if path.parent != LIBRARY)
ALL = [Story(script, settings) for script in SCRIPTS for settings in ["", *OTHER_STORIES.get(script, [])]]
OPEN = [Story(*line.split(maxsplit=1)) for line in OPEN_BUGS + OPEN_RACES]
FIXED = [story for story in ALL if story not in OPEN]
# The scripts whose bugs cost only time or convenience, or that need another build. CI plays all the others.
LATER = (HERE / "later.txt").read_text().splitlines()


def marked(stories: list[Story]) -> list[object]:
    mark = {True: pytest.mark.later, False: pytest.mark.gate}
    return [pytest.param(story, id=str(story), marks=mark[story.script in LATER]) for story in stories]


class BugShowed(Exception):
    pass


def judge(result: Result) -> None:
    print(result.output)
    if result.verdict is Verdict.BUG:
        raise BugShowed(result)
    if result.verdict is not Verdict.RIGHT:
        pytest.skip(f"NO VERDICT: it {result}")


@pytest.mark.xfail(raises=BugShowed, strict=True)
@pytest.mark.parametrize("story", marked(OPEN))
def test_open_bug(story: Story, results: dict[Story, Future[Result]]) -> None:
    judge(results[story].result())
    if str(story) in OPEN_RACES:
        pytest.skip("NO VERDICT: it lost its race, or the bug is fixed")


@pytest.mark.gate
@pytest.mark.parametrize("story", [story for story in FIXED if story.script not in LATER], ids=str)
def test_bug_stays_fixed(story: Story, results: dict[Story, Future[Result]]) -> None:
    judge(results[story].result())


@pytest.mark.gate
def test_nine_stories_in_ten_come_to_a_verdict(results: dict[Story, Future[Result]]) -> None:
    verdicts = {story: result.result().verdict for story, result in results.items()}
    without = [story for story, verdict in verdicts.items() if verdict not in (Verdict.RIGHT, Verdict.BUG)]
    assert len(without) <= len(results) / 10


@pytest.mark.parametrize("story", marked(FIXED))
def test_fixed_bug(story: Story, results: dict[Story, Future[Result]]) -> None:
    result = results[story].result()
    print(result.output)
    if result.verdict is not Verdict.RIGHT:
        pytest.fail(f"it {result}", pytrace=False)


@pytest.mark.gate
def test_tables_name_scripts_that_exist() -> None:
    assert {story.script for story in OPEN} | set(OTHER_STORIES) | set(LATER) <= set(SCRIPTS)


@pytest.mark.gate
def test_documents_name_the_open_bugs_and_no_others() -> None:
    docs = ROOT / "docs"
    limits = (
        (docs / "promises.md").read_text().partition("## Outside the fault model")[2].partition("\n## ")[0]
    )
    text = (docs / "known-issues.md").read_text() + limits
    named = set(re.findall(r"testing/reproductions/([\w-]+/[\w.-]+)", text))
    assert named == {story.script for story in OPEN}
