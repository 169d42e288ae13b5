"""Checks numeric options. Types don't stop a str from os.environ, and protobuf's errors name no option."""

import math
import numbers

from ._errors import invalid


def number(name: str, value: float, least: float, most: float, unit: str = "seconds") -> float:
    if not (isinstance(value, numbers.Real) and least <= value <= most):
        raise invalid(f"{name} must be a number of {unit} from {least} to {most}, not {value!r}")
    return value


def whole(name: str, value: int | None, bits: int = 32) -> int | None:
    if value is not None and not (hasattr(value, "__index__") and 0 <= value < 1 << bits):
        raise invalid(f"{name} must be an int from 0 to {(1 << bits) - 1}, not {value!r}")
    return value


def ms(name: str, seconds: float, least: int = 0, most: int = (1 << 32) // 1000) -> int:
    return math.ceil(number(name, seconds, least, most) * 1000)


def ttl_ms(ttl: float) -> int:
    return ms("ttl", ttl, 1, 24 * 3600)
