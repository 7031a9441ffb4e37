"""Finding out whether other nodes would answer a node's late calls sooner, without sending them all twice.

One late call at a time is hedged, and less often while that does not help. A hedge that wins lets the
others follow. Threads that race here cost one hedge more or less, so there is no lock.
"""

# A call that has waited so long is hedged without a trial.
PATIENCE = 1.0


class Trials:
    def __init__(self) -> None:
        self._next_at = self._pause = self._won_until = 0.0

    def allow_hedge(self, now: float) -> bool:
        return now < self._won_until or now >= self._next_at

    def hedged(self, late: float, now: float) -> None:
        """An answer that takes longer than `late` is late."""
        if now >= self._won_until:
            self._pause = min(PATIENCE, 2 * self._pause) if now - self._next_at < self._pause else late
            self._next_at = now + self._pause

    def won(self, late: float, now: float) -> None:
        self._next_at, self._pause, self._won_until = now, 0.0, now + late
