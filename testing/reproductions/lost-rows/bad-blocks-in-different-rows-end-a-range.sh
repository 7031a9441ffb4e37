#!/bin/bash
# Each of a range's three replicas has one flipped bit, each in a different row. Every row still has two sound
# copies, and all three nodes are up. Nothing reads cold rows, so such bits gather unseen, until `tessera check`
# (or a move) reads them. Then a payment is made into that range from a sound one.
#
# What must happen: the range goes on, and the payer's account is not held up.
#
# STORY=refill needs only one bit: n1's disk dies while n3 is behind, and the copy that would help n3 reads a bad
# block on n2. FLIP="1 2" is the control.
set -u; exec 2>&1
PORT=${PORT:-11000}; DIR=$(mktemp -d); STORY=${STORY:-check}; pids=(); declare -A pid
trap 'kill -CONT "${pids[@]}" "${pid[@]}" 2>/dev/null; kill "${pids[@]}" 2>/dev/null; wait; rm -rf "$DIR"' EXIT
export TESSERA_ADDR=127.0.0.1:$((PORT + 3))
field() { python3 -c "import json; v = json.load(open('$DIR/cluster.json'))['nodes'][$1 - 1]['$2']; print(*(v if type(v) is list else [v]))"; }
stop() { kill "${pid[$1]}"; while kill -0 "${pid[$1]}" 2>/dev/null; do sleep 0.1; done; }
start() {
  $(field "$1" argv) 2>>"$DIR/n$1/log" & pid[$1]=$!; pids+=($!)
  for _ in $(seq 50); do curl -sf "http://$(field "$1" http)/readyz" >/dev/null && break; sleep 0.1; done
}
flip() { # node, offset
  python3 -c "
import sys
with open(sys.argv[1], 'r+b') as table:
    table.seek($2); byte = table.read(1)[0]; table.seek($2); table.write(bytes([byte ^ 1]))" \
    "$(ls -S "$DIR/n$1"/data/current/store/rows-v*/*.sst | head -1)"
}
tessera dev --nodes 3 --ranges 2 --dir "$DIR" --base-port "$PORT" >/dev/null 2>&1 & pids+=($!)
for _ in $(seq 150); do [ -f "$DIR/cluster.json" ] && break; sleep 0.2; done; [ -f "$DIR/cluster.json" ] || exit 2
for node in 1 2 3; do pid[$node]=$(field $node pid); done

tessera put acct/00000001 100 >/dev/null && tessera put acct/90000001 100 >/dev/null || exit 2       # ranges 1 and 2
for i in $(seq 10 39); do tessera put "a/old$i" "$(head -c 30000 /dev/urandom | base64 -w0)"; done >/dev/null   # range 1
sleep 5
if [ "$STORY" = check ]; then
  for node in 1 2 3; do
    stop $node; [[ " ${FLIP:-1 2 3} " = *" $node "* ]] && flip $node $((node * 250000)); start $node; sleep 3
  done
  echo "before the check, the balances are $(tessera get acct/00000001) and $(tessera get acct/90000001)"
  timeout 40 tessera check --dry-run | tail -2 | cut -c1-160
else
  stop 2; [ "${FLIP:-2}" = 2 ] && flip 2 500000; start 2; sleep 3
  stop 3; tessera put a/new 1 >/dev/null; sleep 10       # n3 is away for one write
  stop 2; start 2; sleep 3                               # a restart empties n2's backlog
  stop 1; rm -rf "$DIR/n1/data"; start 3; start 1
fi
sleep 10
echo "a payment from the sound range 2 into range 1: $(tessera txn 'add acct/90000001 -1' 'add acct/00000001 1' 2>&1 | head -1 | cut -c1-120)"
for _ in $(seq 6); do
  payee=$(tessera get acct/00000001 2>&1) && payer=$(tessera get acct/90000001 2>&1) && { echo "the balances are $payee and $payer"; exit 0; }
done
grep -h -o 'the store has lost rows.*' "$DIR"/n?/log | sort -u | cut -c1-200
tessera status | sed -n '/^RANGE/,$p' | cut -c1-200
echo "range resume: $(tessera range resume 1 2>&1 | head -1 | cut -c1-120)"
echo "another key of range 2: $(tessera put acct/90000002 1 2>&1 | head -1 | cut -c1-120)"
echo "the payer, in range 2:  $(tessera get acct/90000001 2>&1 | head -1 | cut -c1-120)"
echo "a row of range 1 that is sound on every replica: $(head -1 <<<"$payee" | cut -c1-120)"
exit 1
