#!/bin/bash
# Something other than Tessera, such as a log file, nearly fills one node's disk. The other two replicas of each
# of its ranges are up and have room, and three other nodes could take its place.
#
# What must happen: payments go on while a majority has room.
#
# AUTOPILOT= (empty) lets the autopilot run. FREE_MIB=1, a disk that is quite full, is the control.
set -u; exec 2>&1
PORT=${PORT:-11000}; DIR=$(mktemp -d); dev=
trap 'kill $dev 2>/dev/null; wait; rm -rf "$DIR"' EXIT
export TESSERA_ADDR=127.0.0.1:$((PORT + 3))
tessera dev --nodes "${NODES:-6}" --ranges 8 ${AUTOPILOT---autopilot} --dir "$DIR" --base-port "$PORT" -- --disk-quota 2GiB >/dev/null 2>&1 & dev=$!
for _ in $(seq 150); do [ -f "$DIR/cluster.json" ] && break; sleep 0.2; done; [ -f "$DIR/cluster.json" ] || exit 2
tessera settings --range-size 1GiB --balance paused >/dev/null || exit 2      # so the range stays on the full disk
tessera put a/alice 1000 >/dev/null || exit 2
tessera status | grep -E '^1 ' | cut -c1-120
used=$(du -sm --apparent-size "$DIR/n1/data" | cut -f1)
truncate -s $((2048 - used - ${FREE_MIB:-150}))M "$DIR/n1/data/some.log"; sleep 3      # sparse, but the quota counts it

began=$SECONDS
until said=$(tessera txn 'if a/alice >= 1' 'add a/alice -1' 'add a/bob 1' 2>&1); do
  if [ $((SECONDS - began)) -gt 120 ]; then
    tessera status | sed -n '/^DISKS/,/^$/p;/^MOVES/,/^$/p;/^1 /p' | cut -c1-200
    echo "no payment in $((SECONDS - began)) s: $(cut -c1-200 <<<"$said")"; exit 1
  fi
done
echo "the payment committed after $((SECONDS - began)) s"
[ $((SECONDS - began)) -lt 30 ]
