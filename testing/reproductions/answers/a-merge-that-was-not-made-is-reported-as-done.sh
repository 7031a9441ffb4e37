#!/usr/bin/env bash
# `tessera range merge 1` first moves range 2 onto the nodes of range 1, which takes as long as a copy does. Range
# 1 is split meanwhile, as by the autopilot or by another operator, so that its right neighbour is no longer range
# 2.
#
# What must happen: the command does not say that range 1 was merged with range 2 while range 2 is still there.
#
# CONTROL=1 leaves the split out.
set -u; exec 2>&1
PORT=${PORT:-11000}; DIR=$(mktemp -d); export TESSERA_ADDR=127.0.0.1:$PORT
tessera dev --nodes 4 --zones 4 --ranges 1 --split-at m --dir "$DIR/dev" --base-port "$PORT" >/dev/null 2>&1 & dev=$!
trap 'kill $dev $(jobs -p) 2>/dev/null; wait; rm -rf "$DIR"' EXIT
for _ in $(seq 300); do [ -e "$DIR/dev/cluster.json" ] && break; sleep 0.2; done
ranges() { tessera status --json 2>/dev/null | python3 -c "import json, sys; ranges = json.load(sys.stdin)['ranges']; print($1)"; }
apart=$(ranges "*sorted(set(ranges[1]['replicas']) - set(ranges[0]['replicas']))") || exit 2
if [ -z "$apart" ]; then
  tessera range move 2 $(ranges "'--from', ranges[1]['replicas'][0], '--to', *{'n1', 'n2', 'n3', 'n4'} - set(ranges[1]['replicas'])") || exit 2
fi
for n in $(seq 12); do tessera put "row$n" "$(head -c 75000 /dev/urandom | base64 -w0)" >/dev/null || exit 2; done
tessera settings --copy-rate 64KiB >/dev/null || exit 2

timeout 120 tessera range merge 1 >"$DIR/said" 2>"$DIR/progress" & merge=$!
for _ in $(seq 100); do grep -q 'first moving' "$DIR/progress" && break; sleep 0.1; done
[ -n "${CONTROL:-}" ] || { tessera range split g 2>/dev/null && kill -0 $merge; } || exit 2
wait $merge; code=$?
sleep 3
echo "the ranges now: $(ranges "[(range['id'], range['start']) for range in ranges]")"
echo "the merge ended with code $code: $(cat "$DIR/said")$([ $code = 0 ] || tail -1 "$DIR/progress")"
[ $code = 124 ] && exit 2
[ $code = 0 ] && [ "$(ranges "any(range['id'] == 2 for range in ranges)")" = True ] && exit 1
exit 0
