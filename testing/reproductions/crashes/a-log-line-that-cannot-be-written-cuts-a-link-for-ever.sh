#!/usr/bin/env bash
# For two seconds the logs of n1 and n2 cannot be written (here their reader is restarted; a full log disk does
# the same), and meanwhile n3 restarts, so that both have something to log about their links to it. Later n1
# stops.
#
# What must happen: a log line that cannot be written does no harm. n3 serves again, and n2 and n3 commit.
#
# CONTROL=1 leaves the logs alone.
set -u
port=${PORT:-11000} folder=$(mktemp -d)
declare -A node reader
trap 'kill -9 "${node[@]}" "${reader[@]}" 2>/dev/null; wait 2>/dev/null; rm -rf "$folder"' EXIT
address() { echo "127.0.0.1:$((port + 3 * ($1 - 1) + ${2:-0}))"; }
read_log() { cat 0<>"$folder/pipe$1" >>"$folder/log$1" & reader[$1]=$!; }
start() { tessera serve --name "n$1" --zone "z$1" --data-dir "$folder/n$1" --listen "$(address "$1")" 2>"$folder/pipe$1" & node[$1]=$!; }
stop() { kill "$1"; wait "$1" 2>/dev/null; }
health() { curl --silent --max-time 3 --output /dev/null --write-out '%{http_code}' "http://$(address "$1" 2)/$2"; }
is_ready_within() { for _ in $(seq "$2"); do [[ $(health "$1" readyz) == 200 ]] && return; sleep 1; done; false; }

for n in 1 2 3; do mkfifo "$folder/pipe$n" && read_log $n && start $n; done
export TESSERA_ADDR=$(address 1),$(address 2),$(address 3)
tessera init >/dev/null 2>&1 && tessera put key 1 >/dev/null || exit 2

[[ ${CONTROL:-} ]] || for n in 1 2; do stop "${reader[$n]}"; done
stop "${node[3]}"
tessera put key 2 >/dev/null
sleep 2
[[ ${CONTROL:-} ]] || for n in 1 2; do read_log $n; done
start 3

is_ready_within 3 30 || { echo "n3 is not ready after 30 s, and is started again"; stop "${node[3]}"; start 3; }
is_ready_within 3 40 || echo "n3 is not ready after 40 s more"
stop "${node[1]}"
for try in 1 2 3 4 5 6; do
    said=$(tessera put key 3 2>&1) && { echo "with n2 and n3, try $try: $said"; exit 0; }
done
echo "with n2 and n3 up, six tries in a minute: $said"
echo "n2 answers /livez with $(health 2 livez) and /readyz with $(health 2 readyz)"
exit 1
