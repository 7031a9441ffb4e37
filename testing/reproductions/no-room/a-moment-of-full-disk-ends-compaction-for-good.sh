#!/bin/bash
# Something else fills a node's disk for a few seconds, and gives the room back. RocksDB cannot write its options
# meanwhile. Then a few megabytes of rows with short keys are overwritten again and again.
#
# What must happen: the node compacts again, and writes go on by themselves (promise 9).
#
# It needs root or user namespaces. FILL=0 is the control.
set -u; exec 2>&1
[ -n "${OWN_MOUNTS:-}" ] || exec unshare --map-root-user --mount env OWN_MOUNTS=1 "$0"
PORT=${PORT:-11000}; DIR=$(mktemp -d); pids=()
trap 'exec 2>/dev/null; kill -9 "${pids[@]}"; wait; umount "$DIR/n1"; rm -rf "$DIR"' EXIT
mkdir "$DIR/n1" && mount -t tmpfs -o size=128m disk "$DIR/n1" || exit 2
for n in 1 2 3; do
    tessera serve --name n$n --data-dir "$DIR/n$n/data" --listen 127.0.0.1:$((PORT + 3 * n - 3)) --small 2>"$DIR/log$n" & pids+=($!)
done
export TESSERA_ADDR=127.0.0.1:$PORT,127.0.0.1:$((PORT + 3)),127.0.0.1:$((PORT + 6))
tessera init --ranges 1 >/dev/null && tessera settings --range-size 1GiB >/dev/null || exit 2
tessera put a/first 1 >/dev/null || exit 2
sleep 2

if [ "${FILL:-1}" = 1 ]; then
    cat /dev/zero >"$DIR/n1/somebody-elses" 2>/dev/null; sleep 3; rm "$DIR/n1/somebody-elses"; sleep 2
fi

# The same eight keys are written again and again: 0.8 MB of live rows.
puts=(); for key in 1 2 3 4 5 6 7 8; do puts+=("put a/$key $(head -c 75000 /dev/urandom | base64 -w0 | tr '+/=' 'abc')"); done
state() { echo "$(ls "$DIR"/n1/data/current/store/rows-v2/*.sst | wc -l) tables, $(du -sm "$DIR/n1/data/current/store" | cut -f1) MiB in n1's store"; }
written=0; last=$SECONDS; end=$((SECONDS + 170))
while [ $written -lt 250 ] && [ $((SECONDS - last)) -lt 65 ] && [ $last -lt $end ]; do
    if answer=$(timeout 20 tessera txn "${puts[@]}" 2>&1); then written=$((written + 1)); last=$SECONDS; else sleep 1; fi
done
grep -h 'headroom\|life' "$DIR/log1" | cut -c12-19,28-150 | tail -8
echo "after $written transactions: $(state); n2's has $(du -sm "$DIR/n2/data/current/store" | cut -f1) MiB"
[ $written = 250 ] && { echo "writes go on"; exit 0; }
[ $((SECONDS - last)) -lt 65 ] && { echo "this machine was too slow to tell"; exit 2; }
echo "nothing has committed for $((SECONDS - last)) s: ${answer:0:200}"
exit 1
