"""Damage to a compute's SSD file or shared memory file."""

import os
from contextlib import suppress

BLOCK_SIZE = 4096
MAX_COPY_COUNT = 8
KINDS = "old copy", "old copy", "tear", "tear", "flip", "zero", "misplace", "truncate", "delete"


def read_blocks(descriptor):
    """Returns the file's blocks by offset, without its holes."""
    blocks, offset = {}, 0
    with suppress(OSError):
        while True:
            start = os.lseek(descriptor, offset, os.SEEK_DATA)
            offset = os.lseek(descriptor, start, os.SEEK_HOLE)
            for block_offset in range(start, offset, BLOCK_SIZE):
                blocks[block_offset] = os.pread(descriptor, BLOCK_SIZE, block_offset)
    return {offset: block for offset, block in blocks.items() if block}


class FileDamager:
    """Keeps copies of the files of any compute, which outlive a restore."""

    def __init__(self):
        self.copies = []

    def damage_file(self, path, generator):
        """Changes the file in place, and returns the kind of damage."""
        try:
            file = open(path, "r+b", buffering=0)
        except FileNotFoundError:
            return "none"
        with file:
            blocks = read_blocks(file.fileno())
            if not blocks:
                return "none"
            old_blocks = generator.choice(self.copies or [blocks])
            self.copies = [blocks, *generator.sample(self.copies, len(self.copies))][
                :MAX_COPY_COUNT
            ]
            kind, offsets = generator.choice(KINDS), list(blocks)
            if kind == "delete":
                path.unlink(missing_ok=True)
            elif kind == "truncate":
                file.truncate(generator.choice(offsets))
            elif kind == "old copy":
                for offset, block in old_blocks.items():
                    os.pwrite(file.fileno(), block, offset)
            else:
                block_count = 1 + int(len(offsets) * generator.choice([0.005, 0.05, 0.4]))
                for offset in generator.sample(offsets, block_count):
                    flipped_block = bytearray(blocks[offset])
                    flipped_block[generator.randrange(len(flipped_block))] ^= 1
                    replacements = {
                        "tear": old_blocks.get(offset, b""),
                        "flip": flipped_block,
                        "zero": bytes(BLOCK_SIZE),
                        "misplace": blocks[generator.choice(offsets)],
                    }
                    os.pwrite(file.fileno(), replacements[kind], offset)
        return kind
