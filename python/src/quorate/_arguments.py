"""Checks of numeric arguments, in the caller's thread.

On the package's event loop, a wrong type would end all locks of the client. protobuf takes None for 0.
"""

from __future__ import annotations

import math
import numbers


def convert_integer(name: str, value: object) -> int:
    if not isinstance(value, numbers.Integral):
        raise TypeError(f"{name} has the type {type(value).__name__}, expected int")
    return int(value)


def convert_seconds(name: str, value: object) -> float:
    if not isinstance(value, numbers.Real):
        raise TypeError(f"{name} has the type {type(value).__name__}, expected int or float")
    if math.isnan(value):
        raise ValueError(f"{name} is nan, expected a number of seconds")
    return float(value)


def convert_timeout(timeout: float | None) -> float:
    """Return infinity for None."""
    return math.inf if timeout is None else convert_seconds("timeout", timeout)
