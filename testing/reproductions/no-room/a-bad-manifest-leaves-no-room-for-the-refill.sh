#!/bin/bash
# One bit flips in the manifest of n2, whose disk is under half full. The node gives up all its rows, and keeps
# the old tables on the same disk, where the copies that replace them need the room. With three nodes there is
# nowhere else to go.
#
# What must happen: n2 is whole again.
#
# QUOTA=1GiB is the control.
set -u; exec 2>&1
PORT=${PORT:-11000}; DIR=$(mktemp -d); pids=()
trap 'kill "${pids[@]}" 2>/dev/null; wait; rm -rf "$DIR"' EXIT
export TESSERA_ADDR=127.0.0.1:$PORT
field() { python3 -c "import json; v = json.load(open('$DIR/cluster.json'))['nodes'][$1 - 1]['$2']; print(*(v if type(v) is list else [v]))"; }
tessera dev --nodes 3 --ranges 4 --autopilot --dir "$DIR" --base-port "$PORT" -- --disk-quota "${QUOTA:-256MiB}" >/dev/null 2>&1 & pids+=($!)
for _ in $(seq 150); do [ -f "$DIR/cluster.json" ] && break; sleep 0.2; done; [ -f "$DIR/cluster.json" ] || exit 2
tessera settings --range-size 1GiB >/dev/null || exit 2
value=$(head -c 750000 /dev/urandom | base64 -w0)
for i in $(seq 110); do echo "put acct/$((i % 4 * 25))000001/$i $value" | tessera txn; sleep 0.05; done >/dev/null
sleep 8; n2=$(field 2 pid); kill "$n2"; while kill -0 "$n2" 2>/dev/null; do sleep 0.1; done
echo "n2 uses $(du -sm "$DIR/n2/data" | cut -f1) MiB of ${QUOTA:-256MiB}"
python3 - "$DIR"/n2/data/current/store/rows-v*/MANIFEST-* <<'PY'
import sys
with open(sys.argv[1], "r+b") as manifest:
    manifest.seek(500); byte = manifest.read(1)[0]; manifest.seek(500); manifest.write(bytes([byte ^ 1]))
PY
$(field 2 argv) 2>"$DIR/log" & pids+=($!); sleep 8
grep -o 'Delete them once.*' "$DIR/log" || exit 2
for _ in $(seq 80); do tessera status | grep -q 'damaged on' || { echo "n2 is whole again"; exit 0; }; sleep 1; done
tessera status | grep -E '^(ALARM|WARN|n2 |the disk)|damaged on|room' | cut -c1-200
echo "n2 is still damaged; a payment: $(tessera txn 'add a/alice 1' 2>&1 | head -1 | cut -c1-200)"; exit 1
