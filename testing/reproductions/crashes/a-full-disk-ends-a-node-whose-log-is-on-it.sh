#!/usr/bin/env bash
# A node's log is a file on the disk of its data, and fills that disk.
#
# What must happen: a full disk does not end a node (promise 9). It serves again once there is room.
#
# It mounts a tmpfs of 700 MB in a namespace of its own. CONTROL=1 fills the disk likewise, but has the log
# elsewhere.
set -u
[[ ${INSIDE:-} ]] || { unshare --map-root-user --mount true && INSIDE=1 exec unshare --map-root-user --mount "$0"; exit 2; }
port=${PORT:-11000} folder=$(mktemp -d) pids=()
trap '{ kill -9 "${pids[@]}"; wait; umount "$folder/disk"; } 2>/dev/null; rm -rf "$folder"' EXIT
mkdir "$folder/disk" && mount -t tmpfs -o size=700m none "$folder/disk" || exit 2
filler=$folder/disk/log log=$folder/disk/log
[[ ${CONTROL:-} ]] && log=$folder/log
start() { tessera serve --small --name "$1" --data-dir "$2" --listen "127.0.0.1:$3" 2>>"$4" & pids+=($!); }
start n1 "$folder/disk/n1" "$port" "$log"
start n2 "$folder/n2" $((port + 3)) /dev/null
start n3 "$folder/n3" $((port + 6)) /dev/null
export TESSERA_ADDR=127.0.0.1:$port,127.0.0.1:$((port + 3)),127.0.0.1:$((port + 6))
tessera init >/dev/null 2>&1 && tessera put key 1 >/dev/null || exit 2

(for _ in $(seq 300); do cat /dev/zero >>"$filler"; sleep 0.02; done) 2>/dev/null &
filling=$!
for _ in $(seq 8); do timeout 2 tessera put key 2 >/dev/null 2>&1; sleep 1; done
wait $filling
: >"$filler"
for _ in $(seq 60); do
    kill -0 "${pids[0]}" 2>/dev/null || { wait "${pids[0]}"; echo "n1 has ended with exit code $?"; exit 1; }
    curl --silent --fail --max-time 1 --output /dev/null "http://127.0.0.1:$((port + 2))/readyz" && { echo "n1 is ready again"; exit 0; }
    sleep 1
done
echo "n1 is not ready a minute after its disk has room again"
exit 1
