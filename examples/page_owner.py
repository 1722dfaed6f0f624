"""Porthold's owner function, as docs/reference/owner-function.md specifies it.

Usage: page_owner.py PAGE NAME...    Prints the names in rank, the owner first.
"""

import sys

EXTENT_PAGE_COUNT = 64
MODULUS = 2**64


def mix_bits(value: int) -> int:
    value = (value ^ (value >> 30)) * 0xBF58476D1CE4E5B9 % MODULUS
    value = (value ^ (value >> 27)) * 0x94D049BB133111EB % MODULUS
    return value ^ (value >> 31)


def compute_fnv1a(data: bytes) -> int:
    value = 0xCBF29CE484222325
    for byte in data:
        value = (value ^ byte) * 0x100000001B3 % MODULUS
    return value


def compute_score(page: int, name: str) -> int:
    return mix_bits(mix_bits(page // EXTENT_PAGE_COUNT) ^ mix_bits(compute_fnv1a(name.encode())))


def rank_replicas(page: int, names: list[str]) -> list[str]:
    return sorted(names, key=lambda name: compute_score(page, name), reverse=True)


if __name__ == "__main__":
    print(*rank_replicas(int(sys.argv[1]), sys.argv[2:]))
