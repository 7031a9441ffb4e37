#!/bin/bash
# n1 is started once on an empty folder (its volume was not mounted), and a refill begins. Before it ends, n2's
# disk dies. The operator starts n1 on its own folder, which is intact and up to date. Only one disk of three was
# lost, and n1 and n3 have every row and every promise.
#
# What must happen: the range answers again, and the last line prints 100.
#
# FOLDER=data, the right one, is the control.
set -u; exec 2>&1
PORT=${PORT:-11000}; DIR=$(mktemp -d); pids=(); declare -A pid
trap 'kill "${pids[@]}" 2>/dev/null; wait; rm -rf "$DIR"' EXIT
export TESSERA_ADDR=127.0.0.1:$((PORT + 6))
field() { python3 -c "import json; v = json.load(open('$DIR/cluster.json'))['nodes'][$1 - 1]['$2']; print(*(v if type(v) is list else [v]))"; }
stop() { kill "${pid[$1]}"; while kill -0 "${pid[$1]}" 2>/dev/null; do sleep 0.1; done; }
start() { $(field "$1" argv | sed "s|/n$1/data|/n$1/$2|") 2>>"$DIR/n$1/log" & pid[$1]=$!; pids+=($!); }
tessera dev --nodes 3 --ranges 1 --dir "$DIR" --base-port "$PORT" >/dev/null 2>&1 & pids+=($!)
for _ in $(seq 150); do [ -f "$DIR/cluster.json" ] && break; sleep 0.2; done; [ -f "$DIR/cluster.json" ] || exit 2
for node in 1 2; do pid[$node]=$(field $node pid); done
tessera put a/alice 100 >/dev/null || exit 2
value=$(head -c 750000 /dev/urandom | base64 -w0)
for i in $(seq 30); do echo "put a/row$i $value" | tessera txn; done >/dev/null
tessera settings --copy-rate 1MiB >/dev/null      # so that the refill takes a while, as it does with real data

stop 1; start 1 "${FOLDER:-unmounted}"; sleep 5
stop 2; rm -rf "$DIR/n2/data"
stop 1; start 1 data; start 2 data
tessera settings --copy-rate 64MiB >/dev/null 2>&1
end=$((SECONDS + 70))
while [ $SECONDS -lt $end ]; do said=$(tessera get a/alice 2>&1) && { echo "$said"; exit 0; }; done
grep -h 'cannot be trusted' "$DIR/n1/log" | cut -c29-170
tessera status | grep -E '^(ALARM|n[123] |1 )' | cut -c1-200
echo "$said" | cut -c1-160; exit 1
