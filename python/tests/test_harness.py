"""The helpers of conftest."""

from conftest import find_free_address


def test_free_addresses_are_distinct() -> None:
    address_count = 300
    assert len({find_free_address() for _ in range(address_count)}) == address_count
