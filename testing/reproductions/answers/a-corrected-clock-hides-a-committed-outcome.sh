#!/bin/bash
# One machine runs a node and an application, and its clock is two days ahead for ten seconds. A payment is made
# then, with an id from that clock. Once the clock is right, the nodes are asked for its outcome.
#
# What must happen: the outcome of a payment that committed is COMMITTED, and not OUT_OF_RANGE (promise 4).
#
# It needs a C compiler. BY=600 is the control.
set -u; exec 2>&1
PORT=${PORT:-11000}; DIR=$(mktemp -d); dev=
trap 'kill $dev 2>/dev/null; wait; rm -rf "$DIR"' EXIT
cc -shared -fPIC -o "$DIR/ahead.so" -xc - <<'C' || exit 2
// While the file $AHEAD exists, the clock of n1 and of `tessera txn` is $BY seconds ahead.
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static int concerned;
__attribute__((constructor)) static void init(int argc, char **argv) {
  for (int i = 0; i < argc; i++) concerned |= !strcmp(argv[i], "n1") || !strcmp(argv[i], "txn");
}
int clock_gettime(clockid_t id, struct timespec *t) {
  int result = syscall(SYS_clock_gettime, id, t);
  if (concerned && id == CLOCK_REALTIME && !access(getenv("AHEAD"), F_OK)) t->tv_sec += atol(getenv("BY"));
  return result;
}
C
export TESSERA_ADDR=127.0.0.1:$PORT BY=${BY:-172800} AHEAD=$DIR/ahead
LD_PRELOAD=$DIR/ahead.so tessera dev --nodes 3 --dir "$DIR/c" --base-port "$PORT" >/dev/null 2>&1 & dev=$!
for _ in $(seq 150); do [ -f "$DIR/c/cluster.json" ] && break; sleep 0.2; done; [ -f "$DIR/c/cluster.json" ] || exit 2
touch "$AHEAD"; sleep 2; tessera put a/warm 1 >/dev/null
id=$(LD_PRELOAD=$DIR/ahead.so tessera txn --json 'add a/alice 100' | grep -oE '[0-9a-f]{8}(-[0-9a-f]+){4}' | head -1)
[ "$(tessera get a/alice 2>&1)" = 100 ] || { echo "the payment was refused, and not applied"; exit 0; }
echo "while the clock is ahead: $(tessera outcome a/alice "$id" 2>&1 | cut -c1-200)"
rm "$AHEAD"; for _ in $(seq 10); do tessera put a/warm 1 >/dev/null; sleep 0.5; done
said=$(tessera outcome a/alice "$id" 2>&1); code=$?
echo "the balance is $(tessera get a/alice), and once the clock is right: $(cut -c1-330 <<<"$said")"
[ $code = 0 ]
