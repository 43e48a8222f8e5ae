"""Limits the connections that a client opens because an answer is late. client/connection_budget.go explains it."""

from __future__ import annotations

import math

from ._context import jitter, read_clock

_MAX_BACKOFF_FACTOR = 16
_BACKOFF_HALF_LIFE = 10.0


class ConnectionBudget:
    """Each connection doubles the wait for the next, with jitter."""

    def __init__(self) -> None:
        self._last_open_time = -math.inf
        self._backoff_factor = 0.0
        self._wait_factor = 0.0
        self._is_in_outage = False

    def record_outage(self) -> None:
        self._is_in_outage = True

    def record_success(self) -> None:
        """Forget the backoff of an outage, which would delay the next failover."""
        if self._is_in_outage:
            self._is_in_outage = False
            self._backoff_factor = self._wait_factor = 0.0

    def try_acquire(self, interval: float) -> bool:
        """Return whether the caller may open a connection. interval is its mean wait after the first one."""
        now = read_clock()
        elapsed = now - self._last_open_time
        if elapsed < self._wait_factor * interval:
            return False
        decay = math.pow(0.5, elapsed / _BACKOFF_HALF_LIFE)
        self._last_open_time = now
        self._backoff_factor = min(max(2 * self._backoff_factor * decay, 1), _MAX_BACKOFF_FACTOR)
        self._wait_factor = self._backoff_factor * jitter.uniform(0.5, 1.5)
        return True
