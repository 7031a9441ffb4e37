#!/bin/bash
# For five seconds every read of a table fails with EIO on all three nodes, as when a storage network drops out.
# No byte is harmed. This guards against a repair that takes every sector which it cannot read for a bad one;
# compare an-unreadable-sector-ends-sound-ranges.sh.
#
# What must happen: no row is given up. The nodes may end with code 74, and have all their rows when they are
# started again.
#
# It needs a C compiler.
#     ONE_IN=20 fails only one read in so many, by chance, as over a path that flaps. The nodes restart meanwhile.
#     HIDES=tables makes it last for 40 s, which is longer than a repair waits. HIDES=uncached spares the first sector of
#     each table, as a cache in the disk's controller may. HIDES=journal hides the journal alone, while the nodes restart.
set -u; exec 2>&1
PORT=${PORT:-11000}; DIR=$(mktemp -d); pids=()
trap 'touch "$DIR/end"; kill "${pids[@]}" $(cat "$DIR"/pid? 2>/dev/null) 2>/dev/null; wait; rm -rf "$DIR"' EXIT
export TESSERA_ADDR=127.0.0.1:$PORT,127.0.0.1:$((PORT + 3)),127.0.0.1:$((PORT + 6))
field() { python3 -c "import json; v = json.load(open('$DIR/c/cluster.json'))['nodes'][$1 - 1]['$2']; print(*(v if type(v) is list else [v]))"; }
stop() { local pid=$(field "$1" pid); kill "$pid"; while kill -0 "$pid" 2>/dev/null; do sleep 0.1; done; }
cc -shared -fPIC -o "$DIR/outage.so" -xc - <<'C' || exit 2
// Reads of tables fail while the file OUTAGE exists.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_bad(int file, off_t end) {
  char link[64], path[4096], *hides = getenv("HIDES") ?: ""; int before = errno;
  if (access(getenv("OUTAGE"), F_OK) || (!strcmp(hides, "uncached") && end <= 4096)) return errno = before, 0;
  unsigned dice = 0;
  if (getenv("ONE_IN") && getrandom(&dice, sizeof dice, 0) > 0 && dice % atoi(getenv("ONE_IN"))) return errno = before, 0;
  sprintf(link, "/proc/self/fd/%d", file);
  ssize_t length = readlink(link, path, sizeof path);
  return length > 4 && !memcmp(path + length - 4, strcmp(hides, "journal") ? ".sst" : "ment", 4) && (errno = EIO);
}
ssize_t pread(int file, void *to, size_t length, off_t at) { return is_bad(file, at + length) ? -1 : syscall(SYS_pread64, file, to, length, at); }
ssize_t pread64(int file, void *to, size_t length, off_t at) { return pread(file, to, length, at); }
ssize_t read(int file, void *to, size_t length) { return is_bad(file, length) ? -1 : syscall(SYS_read, file, to, length); }
C
tessera dev --nodes 3 --ranges 2 --dir "$DIR/c" --base-port "$PORT" >/dev/null 2>&1 & pids+=($!)
for _ in $(seq 300); do [ -f "$DIR/c/cluster.json" ] && break; sleep 0.2; done; [ -f "$DIR/c/cluster.json" ] || exit 2

tessera put acct/90000001 100 >/dev/null || exit 2
for i in $(seq 10 39); do tessera put "a/old$i" "$(head -c 30000 /dev/urandom | base64 -w0)"; done >/dev/null
tessera bench transfer --seconds 8 --rate 5000 --accounts 1000 >/dev/null       # so that the journal is trimmed
sleep 3; for n in 1 2 3; do stop $n; done
for n in 1 2 3; do
  argv=$(field $n argv)
  while [ ! -e "$DIR/end" ]; do       # as the systemd unit does
    OUTAGE=$DIR/outage LD_PRELOAD=$DIR/outage.so $argv 2>>"$DIR/n$n.log" & echo $! >"$DIR/pid$n"; wait $!
    echo $? >>"$DIR/exits"; sleep 2
  done & pids+=($!)
done
for _ in $(seq 30); do tessera put probe 1 >/dev/null 2>&1 && break; sleep 1; done
for n in 1 2 3; do kill "$(cat "$DIR/pid$n")"; done; sleep 5                      # a second start trims it in any case
for _ in $(seq 30); do tessera put probe 2 >/dev/null 2>&1 && break; sleep 1; done; sleep 2

touch "$DIR/outage"
for i in $(seq 10 39); do echo "append a/old$i x"; done | timeout 5 tessera txn >/dev/null 2>&1 & sleep 5
for _ in ${ONE_IN:+1 2 3 4 5}; do kill $(cat "$DIR"/pid?) 2>/dev/null; sleep 4; done
[ "${HIDES:-}" = journal ] && kill $(cat "$DIR"/pid?)
sleep "${HIDES:+4}0"
rm "$DIR/outage"

end=$((SECONDS + 60))
until balance=$(tessera get acct/90000001 2>&1) || [ $SECONDS -ge $end ]; do sleep 1; done
grep -h -m1 -i 'damaged file' "$DIR"/n?.log | cut -c1-200
tessera status | grep -E '^(ALARM|n[123] )' | cut -c1-200
echo "the nodes ended $(grep -c 74 "$DIR/exits") times with code 74; a minute later, or sooner, the balance is: $balance"
[ "$balance" = 100 ] && ! grep -qi 'damaged file' "$DIR"/n?.log
