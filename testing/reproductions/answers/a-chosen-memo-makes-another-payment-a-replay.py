#!/usr/bin/env python3
"""Mallory pays a shop 1 cent. She then asks for a payment of 1,000,000 under the same id, with a memo that she has
solved for, so that both requests have the same digest under a chain of unkeyed 64-bit XXH3. The transfer is
that of examples/wallet.py. The memo says nothing about any other hash.

What must happen: the second payment is rejected with ALREADY_EXISTS (promise 3), and is not answered as a
replay of the first.

CONTROL=1 spoils one byte of the memo.
"""
import os, shutil, subprocess, sys, tempfile, time
from xxhash import xxh3_64_intdigest as xxh3
from tessera import Client, Rejected, RequestId, Transaction

MASK = 2**64 - 1
SECRET = bytes.fromhex("b8fe6c3923a44bbe7c01812cf721ad1cded46de9839097db7240a4a4b7b3671f"
                       "cb79e64eccc0e578825ad07dccff7221b8084674f743248ee03590e6813a264c")  # XXH3's default
word = lambda data, at: int.from_bytes(data[at:at + 8], "little")

def steps(id, cents, memo, last):
    row = lambda account: id.row(f"{account}/ledger/")
    return [(2, b"mallory", b"", cents), (20, b"mallory", b"", -cents), (18, row("mallory"), b"%+d" % -cents, 0),
            (20, b"shop", b"", cents), (18, row("shop"), last or b"%+d %s" % (cents, memo), 0)]

def chain(steps):
    """The digest, and the seed of its last hash."""
    digest = 0
    for kind, key, value, number in steps:
        for part in ((number << 8 | kind).to_bytes(16, "little", signed=True), key, value):
            seed, digest = digest, xxh3(part, digest)
    return digest, seed

def solve(prefix, seed, target):
    """48 bytes that begin with the prefix of 16, and hash to the target."""
    target ^= target >> 32
    target = target * pow(0x165667919E3779F9, -1, 2**64) & MASK
    target ^= target >> 37
    def lane(data, at):
        product = (word(data, 0) ^ (word(SECRET, at) + seed & MASK)) * (word(data, 8) ^ (word(SECRET, at + 8) - seed & MASK))
        return product & MASK ^ product >> 64
    def lane_of(value, at):  # One factor is 1, so the lane is the other.
        return (1 ^ (word(SECRET, at) + seed & MASK)).to_bytes(8, "little") + (value ^ (word(SECRET, at + 8) - seed & MASK)).to_bytes(8, "little")
    middle = b"thanks a lot!!!!"
    rest = target - 48 * 0x9E3779B185EBCA87 - lane(prefix, 0) - lane(middle, 32) - lane(middle, 48) & MASK
    return prefix + middle + lane_of(rest, 16)

def transaction(id, steps):
    built = Transaction(id)
    for kind, key, value, number in steps:
        built = built.if_at_least(key, number) if kind == 2 else built.add(key, number) if kind == 20 else built.put(key, value)
    return built

port, folder = os.environ.get("PORT", "11000"), tempfile.mkdtemp()
dev = subprocess.Popen(["tessera", "dev", "--nodes", "3", "--dir", folder, "--base-port", port], stdout=-3, stderr=-3)
try:
    for _ in range(150):
        if os.path.exists(f"{folder}/cluster.json"):
            break
        time.sleep(0.2)
    else:
        sys.exit(2)
    client, id = Client(f"127.0.0.1:{port}"), RequestId.new("mallory")
    client.transact(Transaction().put("mallory", "1"))
    small = steps(id, 1, b"tip", None)
    print("the payment of 1 committed:", client.transact(transaction(id, small)).committed)
    _, seed = chain(steps(id, 1_000_000, b"", b"?"))
    row = solve(b"+1000000 order 7", seed, chain(small)[0])
    row = row[:-1] + bytes([row[-1] ^ 1]) if os.environ.get("CONTROL") else row
    try:
        receipt = client.transact(transaction(id, steps(id, 1_000_000, b"", row)))
    except Rejected as error:
        print("the payment of 1,000,000 was rejected:", error)
        sys.exit(0)
    print(f"the payment of 1,000,000 committed: {receipt.committed} (replayed: {receipt.replayed}); the shop has {client.get('shop').value}")
    sys.exit(1)
finally:
    dev.terminate(); dev.wait(); shutil.rmtree(folder)
