#!/bin/bash
# Two replicas each have one wrong balance in a block whose checksum holds, as after a bit has flipped in memory during
# a compaction. The third dies for good, and is replaced. Whichever replica the newcomer copies has a wrong balance.
#
# What must happen: every replica ends with both balances as they were acknowledged, and no repair is undone.
#
# It needs Python's xxhash.
#     STORY=installed has the one wrong balance in a copy that a replay installs again.
set -u; exec 2>&1
PORT=${PORT:-11000}; DIR=$(mktemp -d); STORY=${STORY:-repair}; pids=()
trap 'kill "${pids[@]}" 2>/dev/null; wait; rm -rf "$DIR"' EXIT
export TESSERA_ADDR=127.0.0.1:$PORT
field() { python3 -c "import json; v = json.load(open('$DIR/cluster.json'))['nodes'][$1 - 1]['$2']; print(*(v if type(v) is list else [v]))"; }
stop() { local pid; pid=$(field "$1" pid); kill -"$2" "$pid"; while kill -0 "$pid" 2>/dev/null; do sleep 0.1; done; }
start() {
  $(field "$1" argv) 2>>"$DIR/n$1/log" & pids+=($!)
  for _ in $(seq 100); do curl -sf "http://$(field "$1" http)/readyz" >/dev/null && break; sleep 0.1; done
}
flip() { # text, tables
  python3 - "$@" <<'PY'
import sys, xxhash
for path in sys.argv[2:]:
    table = bytearray(open(path, "rb").read())
    if (at := table.find(sys.argv[1].encode())) >= 0:
        salt = int.from_bytes(table[-44:-40], "little")
        checksum = lambda end: (xxhash.xxh3_64_intdigest(bytes(table[:end])) + salt & 0xFFFFFFFF).to_bytes(4, "little")
        end = next(end for end in range(at, len(table)) if checksum(end) == table[end + 1:end + 5])      # of the first block
        table[at + len(sys.argv[1]) - 3] ^= 8                                                            # 100 becomes 900
        table[end + 1:end + 5] = checksum(end)
        open(path, "r+b").write(table)
        sys.exit(0)
sys.exit(1)
PY
}
tessera dev --nodes 5 --zones 1 --ranges 1 --dir "$DIR" --base-port "$PORT" >/dev/null 2>&1 & pids+=($!)
for _ in $(seq 150); do [ -f "$DIR/cluster.json" ] && break; sleep 0.2; done; [ -f "$DIR/cluster.json" ] || exit 2
tessera put a/alice alice=100 >/dev/null && tessera put a/bob bob=100 >/dev/null || exit 2
sleep 5

if [ "$STORY" = installed ]; then
  tessera range move 1 --from n3 --to n4 >/dev/null || exit 2
  stop 4 KILL; flip alice=100 "$DIR"/n4/data/current/store/staged/*/*.sst || exit 2; start 4
else
  stop 1 TERM; flip alice=100 "$DIR"/n1/data/current/store/rows-v*/*.sst || exit 2; start 1
  stop 2 TERM; flip bob=100 "$DIR"/n2/data/current/store/rows-v*/*.sst || exit 2; start 2
  stop 3 KILL
  TESSERA_ADDR=$(field 5 addr) timeout 90 tessera range move 1 --from n3 --to n4 | tail -1
fi
for _ in $(seq 10); do
  report=$(timeout 30 tessera check --range 1 --dry-run); code=$?
  grep -q unchecked <<<"$report" || [ $code != 0 -a $code != 9 ] || break
  sleep 1
done
echo "$report" | cut -c1-200
for node in 1 2 4; do
  balances=$(for name in alice bob; do TESSERA_ADDR=$(field $node addr) tessera get a/$name; echo; done | xargs)
  repairs=$(grep -c 'repairs its store' "$DIR/n$node/log")
  echo "n$node has made $repairs repairs of its store, and answers $balances"
  [ "$balances" = "alice=100 bob=100" ] && [ "$repairs" -le 1 ] || code=1
done
[ $code = 0 ]
