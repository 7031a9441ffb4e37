"""Changes to the tables of a stopped node, made as if before each block got its checksum. Only short keys, which are not compressed."""

from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from xxhash import xxh3_64_intdigest

FOOTER, BLOCK_TRAILER, KEY_TRAILER, ROW_TRAILER, FILTER_TRAILER = 53, 5, 8, 6, 5


class Entry(NamedTuple):
    block: slice
    key: bytes
    value: slice


class Table:
    """A block-based table of RocksDB, in its format 7."""

    def __init__(self, path: Path) -> None:
        self.path, self.bytes = path, bytearray(path.read_bytes())
        end = len(self.bytes) - FOOTER - BLOCK_TRAILER
        listing = self.entries(slice(end - self.word(-40), end))
        self.parts = {
            it.key.split(b".")[0 if b"filter" in it.key else 1]: self.handle(it.value.start) for it in listing
        }

    def word(self, at: int) -> int:
        return int.from_bytes(self.bytes[at : at + 4], "little")

    def varints(self, at: int, count: int) -> tuple[list[int], int]:
        numbers = []
        for _ in range(count):
            number = shift = 0
            while self.bytes[at] > 127:
                number, shift, at = number | (self.bytes[at] & 127) << shift, shift + 7, at + 1
            numbers.append(number | self.bytes[at] << shift)
            at += 1
        return numbers, at

    def handle(self, at: int) -> slice:
        (start, length), _ = self.varints(at, 2)
        return slice(start, start + length)

    def restarts(self, block: slice) -> range:
        """Where the block has the offset of each entry that shares no prefix."""
        return range(block.stop - 4 - 4 * self.word(block.stop - 4), block.stop - 4, 4)

    def entries(self, block: slice) -> Iterator[Entry]:
        at, key = block.start, b""
        while at < self.restarts(block).start:
            (shared, own, length), at = self.varints(at, 3)
            key = key[:shared] + bytes(self.bytes[at : at + own])
            at += own + length
            yield Entry(block, key, slice(at - length, at))

    def find(self, key: bytes) -> Entry | None:
        index = self.parts[b"index"]
        for restart in self.restarts(index):
            (_, length), at = self.varints(index.start + self.word(restart), 2)
            block = self.handle(at + length)
            if block.stop > block.start and self.bytes[block.stop] == 0:
                for entry in self.entries(block):
                    if entry.key[:-KEY_TRAILER] == key:
                        return entry
        return None

    def save(self, block: slice) -> None:
        checksum = xxh3_64_intdigest(self.bytes[block]) + (self.word(-44) ^ block.start)
        self.bytes[block.stop + 1 : block.stop + BLOCK_TRAILER] = low_word(checksum)
        with self.path.open("r+b") as file:
            file.write(self.bytes)


def low_word(number: int) -> bytes:
    return (number & 0xFFFFFFFF).to_bytes(4, "little")


def spoil(folder: Path, key: bytes, how: str, wrong: bytes = b"") -> bool:
    """Returns whether any table has the key. The seals stay as they are, and removing `drained/seals` forges them.

    `how` is "value" for `wrong` as the end of its value, with a row checksum that holds; "key" for a flip of its last bit;
    "type" for a deletion in its place; "filter" for a table whose filter knows none of its keys; or "block" for a block
    without restarts, which passes for empty.
    """
    found = False
    for table in map(Table, folder.glob("current/store/rows-v*/*.sst")):
        if not (entry := table.find(key)):
            continue
        block, start, end = entry.block, entry.value.start, entry.value.stop - ROW_TRAILER
        if how == "value":
            table.bytes[end - len(wrong) : end] = wrong
            checksum = xxh3_64_intdigest(table.bytes[start:end], seed=xxh3_64_intdigest(key))
            table.bytes[end : end + 4] = low_word(checksum)
        elif how == "block":
            table.bytes[block.stop - 4 : block.stop] = bytes(4)
        elif how == "filter":
            block = table.parts[b"fullfilter"]
            table.bytes[block.start : block.stop - FILTER_TRAILER] = bytes(
                block.stop - block.start - FILTER_TRAILER
            )
        else:
            table.bytes[start - KEY_TRAILER - {"key": 1, "type": 0}[how]] ^= 1
        table.save(block)
        found = True
    return found
