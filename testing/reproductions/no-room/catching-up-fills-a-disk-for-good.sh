#!/bin/bash
# A node is away while its ranges grow, and returns to backlogs that are larger than its disk. The manual leads
# there: it says to stop a node whose disk is full. Here that befalls n2 and n3, one after the other and through
# different ranges. Then all the rows that filled them are deleted.
#
# What must happen: the range that they share goes on, and the last payment commits.
#
# It needs 2 GB in $TMPDIR, and five cores: on fewer, `tessera dev` starts small nodes, whose backlogs are too short
# to fill a disk. QUOTA=4GiB is the control.
set -u; exec 2>&1
PORT=${PORT:-11000}; DIR=$(mktemp -d); pids=(); declare -A pid
trap 'kill "${pids[@]}" 2>/dev/null; wait; rm -rf "$DIR"' EXIT
export TESSERA_ADDR=127.0.0.1:$PORT
field() { python3 -c "import json; v = json.load(open('$DIR/cluster.json'))['nodes'][$1 - 1]['$2']; print(*(v if type(v) is list else [v]))"; }
stop() { kill "${pid[$1]}"; while kill -0 "${pid[$1]}" 2>/dev/null; do sleep 0.1; done; }
start() { $(field "$1" argv) --disk-quota "${QUOTA:-128MiB}" 2>>"$DIR/n$1/log" & pid[$1]=$!; pids+=($!); }
replicas() { tessera status --json | python3 -c "import json, sys; print(*next(r['replicas'] for r in json.load(sys.stdin)['ranges'] if r['id'] == $1))"; }
place() { # range, nodes
  for to in "${@:2}"; do
    grep -qw "$to" <<<"$(replicas "$1")" && continue
    for from in $(replicas "$1"); do [[ " ${*:2} " = *" $from "* ]] || { tessera range move "$1" --from "$from" --to "$to" >/dev/null 2>&1; break; }; done
  done
}
tessera dev --nodes 5 --zones 1 --ranges 1 --split-at m --split-at p --dir "$DIR" --base-port "$PORT" >/dev/null 2>&1 & pids+=($!)
for _ in $(seq 150); do [ -f "$DIR/cluster.json" ] && break; sleep 0.2; done; [ -f "$DIR/cluster.json" ] || exit 2
for node in 2 3; do pid[$node]=$(field $node pid); done
place 1 n1 n2 n3; place 2 n2 n4 n5; place 3 n3 n4 n5
for range in 1 2 3; do echo "range $range is on $(replicas $range)"; done
tessera put a/alice 100 >/dev/null || exit 2

value=$(head -c 750000 /dev/urandom | base64 -w0)
for story in "2 m" "3 p"; do set -- $story
  stop "$1"
  for i in $(seq 140); do echo "put $2/row$i $value" | tessera txn; done >/dev/null
  sleep 2; start "$1"; sleep 15
  echo "n$1 has $(du -sm "$DIR/n$1/data" | cut -f1) MiB; $(curl -s "$(field "$1" http)/metrics" | grep -E 'event="(block_replayed|copy_installed)' | cut -d'"' -f2- | tr -d '"}' | xargs)"
  grep -o 'the disk is full[^;]*' "$DIR/n$1/log" | tail -1 | sed "s/^/n$1: /"
  for i in $(seq 140); do echo "delete $2/row$i"; done | tessera txn | cut -c1-9
done

began=$SECONDS
until said=$(tessera txn 'add a/alice -1' 'add a/bob 1' 2>&1); do
  if [ $((SECONDS - began)) -gt 65 ]; then
    tessera status | sed -n '/^NODE/,/^$/p;/^DISKS/,/^$/p' | cut -c1-160
    echo "no payment on range 1 in $((SECONDS - began)) s: $(cut -c1-200 <<<"$said")"; exit 1
  fi; sleep 1
done
echo "the payment committed"
