"""How long to wait for a node, and how many extra sendings the cluster can be asked to bear."""

import random
import time
from threading import Lock

HEDGE_MAX = 2.0
BACKOFF_MIN = 0.005
BACKOFF_MAX = 0.5
# The median moves by one part in this many with each answer.
MEDIAN_INERTIA = 64

# Resends are earned by verdicts, so they are a bounded share of the work that gets done. A retry that
# gets through pays for more than itself, and time lets a client find out that the cluster is back.
RESENDS_PER_VERDICT = 0.1
RESENDS_PER_RECOVERY = 1.5
RESENDS_PER_SECOND = 20.0
RESENDS_SAVED_MAX = 100.0


class Pace:
    def __init__(self, slow: float) -> None:
        self._slow = slow
        self._lock = Lock()
        self._median = 0.0
        self._answers = 0
        self._resends = RESENDS_SAVED_MAX
        self._counted_at = time.monotonic()

    def verdict(self, wait: float, was_refused: bool) -> None:
        with self._lock:
            self._answers = min(MEDIAN_INERTIA, self._answers + 1)
            step = self._median / MEDIAN_INERTIA + 1e-6
            self._median = (
                wait if self._answers == 1 else self._median + (step if wait > self._median else -step)
            )
            self._resends += RESENDS_PER_RECOVERY if was_refused else RESENDS_PER_VERDICT

    def spend(self) -> bool:
        """Whether a resend can be afforded."""
        with self._lock:
            now = time.monotonic()
            self._resends = min(
                RESENDS_SAVED_MAX, self._resends + RESENDS_PER_SECOND * (now - self._counted_at)
            )
            self._counted_at = now
            affordable = self._resends >= 1
            self._resends -= affordable
            return affordable

    @property
    def hedge(self) -> float:
        """An answer that takes longer is late. The median is not dragged up by one slow node."""
        return max(self._slow, min(HEDGE_MAX, 4 * self._median))


def backoff(failures: int) -> float:
    return min(BACKOFF_MAX, BACKOFF_MIN * (1 << min(failures, 10))) * random.uniform(0.5, 1)
