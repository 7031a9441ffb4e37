#!/bin/bash
# One replica has a wrong balance with valid checksums, as after a bit flip before it was stored: the very damage
# that `tessera check` is for. An ordinary move then copies the range from that replica, and drops a right one. Then
# the operator runs `tessera check`.
#
# What must happen: the balance that was acknowledged, 100, is not lost. A copy and its source are not two
# witnesses.
#
# It needs Python's xxhash. MOVES=0 is the control.
#     STORY=kept asks only that the right row outlasts `tessera check`, and that the check shows it.
set -u; exec 2>&1
PORT=${PORT:-11000}; DIR=$(mktemp -d); pids=()
trap 'kill "${pids[@]}" 2>/dev/null; wait; rm -rf "$DIR"' EXIT
export TESSERA_ADDR=127.0.0.1:$((PORT + 3))
field() { python3 -c "import json; v = json.load(open('$DIR/cluster.json'))['nodes'][$1 - 1]['$2']; print(*(v if type(v) is list else [v]))"; }
tessera dev --nodes 4 --zones 1 --ranges 1 --dir "$DIR" --base-port "$PORT" >/dev/null 2>&1 & pids+=($!)
for _ in $(seq 150); do [ -f "$DIR/cluster.json" ] && break; sleep 0.2; done; [ -f "$DIR/cluster.json" ] || exit 2
tessera put a/alice balance=100 >/dev/null || exit 2
tessera put a/bob 1 >/dev/null; sleep 3
n2=$(field 2 pid); kill "$n2"; while kill -0 "$n2" 2>/dev/null; do sleep 0.1; done
python3 - "$DIR"/n2/data/current/store/rows-v*/*.sst <<'PY' || exit 2
import sys, xxhash
for path in sys.argv[1:]:
    table = bytearray(open(path, "rb").read())
    if (at := table.find(b"balance=100")) >= 0:
        salt = int.from_bytes(table[-44:-40], "little")
        checksum = lambda end: (xxhash.xxh3_64_intdigest(bytes(table[:end])) + salt & 0xFFFFFFFF).to_bytes(4, "little")
        end = next(end for end in range(at, len(table)) if checksum(end) == table[end + 1:end + 5])      # of the first block
        table[at + 8] ^= 8                                                                               # 100 becomes 900
        row, row_end = table.rindex(b"a/alice", 0, at) + len("a/alice") + 8, at + len("balance=100")
        sum = xxhash.xxh3_64_intdigest(bytes(table[row:row_end]), seed=xxhash.xxh3_64_intdigest(b"a/alice"))
        table[row_end:row_end + 4] = (sum & 0xFFFFFFFF).to_bytes(4, "little")                            # the row's own
        table[end + 1:end + 5] = checksum(end)
        open(path, "r+b").write(table)
        sys.exit(0)
sys.exit(1)
PY
[ "${UNFORGED:-}" = 1 ] || rm "$DIR"/n2/data/current/store/drained/seals # as lib/forging.py does
$(field 2 argv) 2>/dev/null & pids+=($!); sleep 4
echo "at first: $(tessera check --range 1 --dry-run 2>/dev/null | grep damaged)"

from=n1; to=n4
for move in $(seq "${MOVES:-20}"); do
  tessera range move 1 --from $from --to $to >/dev/null 2>&1 || exit 2
  found=$(tessera check --range 1 --dry-run 2>/dev/null | grep damaged); echo "after move $move: $found"
  grep -q n3 <<<"$found" && break
  read -r from to <<<"$to $from"
done
# The operator replaces the one replica that the check names, whichever that is.
named=$(tessera check --dry-run 2>/dev/null | grep -oP 'on \K\w+(?= is damaged)')
tessera check $([ "${STORY:-read}" = kept ] || echo --replace "$named") 2>/dev/null | tail -3; sleep 10
if [ "${STORY:-read}" = kept ]; then
  report=$(tessera check --dry-run 2>/dev/null); code=$?; echo "$report"
  [ $code = 9 ] && grep -q '"balance=100"' <<<"$report"; exit
fi
tessera check --dry-run 2>/dev/null | tail -1
balance=$(tessera get a/alice); echo "$balance"; [ "$balance" = balance=100 ] && ! grep -q n3 <<<"${found:-}"      # Any replica may answer.
