#!/bin/bash
# Fresh machines are founded before NTP has set their clocks, which are put right ten seconds later. The
# operator's own clock is right throughout. The first horizon of expiry comes from the founders' clocks: if it is
# ahead, writes are refused, and if it is behind, no outcome expires.
#
# What must happen: `tessera init` refuses such founders, or the cluster gets over their error.
#
# It needs a C compiler. BY is the error in seconds: two days ahead by default, -31536000 for a year behind, and 0
# for the control. With OPERATOR=wrong, the clock of `tessera init` has the same error.
set -u; exec 2>&1
PORT=${PORT:-11000}; DIR=$(mktemp -d); pids=()
trap 'kill "${pids[@]}" 2>/dev/null; wait; rm -rf "$DIR"' EXIT
cc -shared -fPIC -o "$DIR/wrong.so" -xc - <<'C' || exit 2
#include <stdlib.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t id, struct timespec *t) {
  int result = syscall(SYS_clock_gettime, id, t);
  if (id == CLOCK_REALTIME && t->tv_sec < atol(getenv("RIGHT_AT"))) t->tv_sec += atol(getenv("BY"));
  return result;
}
C
export BY=${BY:-172800} RIGHT_AT=$(($(date +%s) + 10)) TESSERA_ADDR=127.0.0.1:$PORT,127.0.0.1:$((PORT + 3)),127.0.0.1:$((PORT + 6))
for n in 0 1 2; do at=$((PORT + 3 * n))
  LD_PRELOAD=$DIR/wrong.so tessera serve --name n$n --zone z$n --data-dir "$DIR/n$n" --insecure \
    --listen 127.0.0.1:$at --peer-listen 127.0.0.1:$((at + 1)) --http-listen 127.0.0.1:$((at + 2)) 2>/dev/null & pids+=($!)
done
sleep 3; LD_PRELOAD=${OPERATOR:+$DIR/wrong.so} tessera init || { [ "$BY" = 0 ] && exit 2; echo "the cluster was not founded"; exit 0; }
sleep 25; tessera status | head -1
tessera txn 'add a/alice 1' | head -1; paid=${PIPESTATUS[0]}
lag=$(curl -s 127.0.0.1:$((PORT + 2))/metrics | awk '$1 == "tessera_expiry_lag_seconds" { printf "%d", $2 }')
echo "the payment ended with code $paid, and expiry lags by $lag s"
[ "$paid" = 0 ] && [ "$lag" -lt 3600 ]
