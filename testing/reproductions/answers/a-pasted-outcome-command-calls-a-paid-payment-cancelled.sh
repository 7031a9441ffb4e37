#!/usr/bin/env bash
# When `tessera txn`, `put` or `delete` ends as unknown, it prints the command that tells the outcome. Here the
# home key has bytes that are shown as \xNN, and the command is pasted into a shell, which removes backslashes
# that are not quoted.
#
# What must happen: the pasted command asks about the same id, and does not call a payment that committed
# cancelled.
#
# The control, run first, has a plain key.
set -u
port=${PORT:-11000} folder=$(mktemp -d)
export TESSERA_ADDR=127.0.0.1:$port
tessera dev --nodes 3 --dir "$folder/dev" --base-port "$port" >/dev/null 2>&1 &
dev=$!
trap 'kill -CONT $pids 2>/dev/null; kill $dev; wait $dev; rm -rf "$folder"' EXIT
pids=
for _ in $(seq 300); do [[ -e $folder/dev/cluster.json ]] && break; sleep 0.2; done
pids=$(grep -oE '"pid": *[0-9]+' "$folder/dev/cluster.json" | grep -oE '[0-9]+' | tail -3) || exit 2

# Pays while all nodes stand still. The command has connected by then, since it waits for its steps on stdin.
trial() {
    local key=$1 advice said code
    tessera get warm >/dev/null 2>&1
    said=$({ sleep 1; kill -STOP $pids; echo "add $key 100"; } | tessera txn 2>&1)
    kill -CONT $pids
    advice=$(grep -oP '`\Ktessera outcome[^`]+' <<<"$said") || { echo "could not run: no advice in: $said"; exit 2; }
    sleep 3
    # Should the first sending have been lost, sending it again under its id is what the guide allows.
    tessera txn "add $key 100" --id "$key" "$(grep -oE '[0-9a-f-]{36}' <<<"$advice")" >/dev/null || exit 2
    said=$(bash -c "$advice" 2>&1)
    code=$?
    echo "advice: $advice"
    echo "  it says: ${said//$'\n'/; } (exit code $code); the balance is $(tessera get "$key")"
    return $code
}
trial 'acct/plain' || exit 2
trial 'acct/\x00\x00\x30\x39' || exit 1
