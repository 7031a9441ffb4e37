#!/bin/bash
# For a while the same few rows cannot be read (EIO) on all three nodes, whose disks answer all other reads. Each node
# gives them up, so their range stops. Then the fault passes, and n2 alone is restarted.
#
# What must happen: the range comes back, with the rows as they were last written. Just before the fault, every third
# row is overwritten and every third deleted, so the journal has newer words on them than the tables do.
#
# It needs a C compiler. KILL=1 first kills n2 many times while it starts.
#     HIDES=end hides the last kilobyte of a table instead, and HIDES=manifest the manifest. Each node then gives up all
#     its tables. With HIDES=manifest, AGAIN=5 has n2 give up its tables so many more times meanwhile. And STAYS=1 also flips
#     a bit for good on each node, in different rows. All three are then restarted. HIDES=inode fails every open of a table.
set -u; exec 2>&1
PORT=${PORT:-11000}; DIR=$(mktemp -d); pids=(); declare -A pid
trap 'kill "${pids[@]}" 2>/dev/null; wait; rm -rf "$DIR"' EXIT
export TESSERA_ADDR=127.0.0.1:$((PORT + 3))
field() { python3 -c "import json; v = json.load(open('$DIR/c/cluster.json'))['nodes'][$1 - 1]['$2']; print(*(v if type(v) is list else [v]))"; }
stop() { kill ${2:-} "${pid[$1]}"; while kill -0 "${pid[$1]}" 2>/dev/null; do sleep 0.1; done; }
start() { NODE=$1 OUTAGE=$DIR/outage LD_PRELOAD=$DIR/outage.so ${argv[$1]} 2>>"$DIR/n$1.log" & pid[$1]=$!; pids+=($!); }
answers() { local end=$((SECONDS + 40)); until tessera get acct/00000001 >/dev/null 2>&1; do [ $SECONDS -lt $end ] || return 1; sleep 0.5; done; }
cc -shared -fPIC -o "$DIR/outage.so" -xc - <<'C' || exit 2
// While the file OUTAGE exists, a read of a table fails if it would return the word "hidden".
// With HIDES, it fails if it touches the last kilobyte of the file that OUTAGE.NODE links to.
#define _GNU_SOURCE
#include <errno.h>
#include <linux/fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_hidden(int file, off_t end) {
  char link[4096]; struct stat ours, hidden; int before = errno;
  sprintf(link, "%s.%s", getenv("OUTAGE"), getenv("NODE"));
  int is = !access(getenv("OUTAGE"), F_OK) && !stat(link, &hidden) && !fstat(file, &ours) && ours.st_dev == hidden.st_dev
    && ours.st_ino == hidden.st_ino && end > ours.st_size - 1024;
  return errno = is ? EIO : before, is;
}
size_t fread_unlocked(void *to, size_t size, size_t count, FILE *from) {      // RocksDB reads its manifest so.
  if (!is_hidden(fileno(from), ftello(from) + size * count)) return fread(to, size, count, from);
  from->_flags |= _IO_ERR_SEEN; return 0;
}
ssize_t pread(int file, void *to, size_t length, off_t at) {
  char link[64], path[4096]; ssize_t got = syscall(SYS_pread64, file, to, length, at); int before = errno;
  if (getenv("HIDES")) return is_hidden(file, at + length) ? -1 : got;
  if (got <= 0 || !memmem(to, got, "hidden", 6) || access(getenv("OUTAGE"), F_OK)) return errno = before, got;
  sprintf(link, "/proc/self/fd/%d", file);
  ssize_t end = readlink(link, path, sizeof path);
  return end > 4 && !memcmp(path + end - 4, ".sst", 4) ? (errno = EIO, -1) : got;
}
int open(const char *path, int flags, int mode) {
  int file = syscall(SYS_openat, AT_FDCWD, path, flags, mode);
  if (file < 0 || strcmp(getenv("HIDES") ?: "", "inode") || !is_hidden(file, 1L << 60)) return file;
  return close(file), errno = EIO, -1;
}
int open64(const char *path, int flags, int mode) { return open(path, flags, mode); }
ssize_t pread64(int file, void *to, size_t length, off_t at) { return pread(file, to, length, at); }
C
tessera dev --nodes 3 --ranges 2 --dir "$DIR/c" --base-port "$PORT" >/dev/null 2>&1 & pids+=($!)
for _ in $(seq 300); do [ -f "$DIR/c/cluster.json" ] && break; sleep 0.2; done; [ -f "$DIR/c/cluster.json" ] || exit 2
for n in 1 2 3; do pid[$n]=$(field $n pid); argv[$n]=$(field $n argv); done

tessera put acct/00000001 100 >/dev/null || exit 2
for i in $(seq 10 39); do
  word=$([ "$i" -ge 20 ] && [ "$i" -lt 29 ] && echo hidden)
  echo "$(head -c 9000 /dev/urandom | base64 -w0)$word$(head -c 9000 /dev/urandom | base64 -w0)" >"$DIR/row$i"
  tessera put "a/old$i" "$(cat "$DIR/row$i")" >/dev/null || exit 2
done
for _ in 1 2; do                                            # the second start trims the journal
  sleep 3; for n in 1 2 3; do stop $n; done; for n in 1 2 3; do start $n; done; answers || exit 2
done
for i in 20 23 26; do
  echo "new$i" >"$DIR/row$i"; : >"$DIR/row$((i + 1))"
  tessera txn "put a/old$i new$i" "delete a/old$((i + 1))" >/dev/null || exit 2
done
sleep 3; for n in 1 2 3; do stop $n -KILL; done 2>/dev/null; touch "$DIR/outage"
for n in 1 2 3; do
  rows=$DIR/c/n$n/data/current/store/rows-v2
  case ${HIDES:-} in
    end | inode) ln "$(ls -S "$rows"/*.sst | head -1)" "$DIR/outage.$n" ;;
    manifest) ln "$rows/$(cat "$rows/CURRENT")" "$DIR/outage.$n" ;;
  esac
  [ -z "${STAYS:-}" ] || python3 -c "
with open('$(ls -S "$rows"/*.sst | head -1)', 'r+b') as table:
    table.seek($n * 120000); byte = table.read(1)[0]; table.seek(-1, 1); table.write(bytes([byte ^ 1]))"
  start $n
done
[ -n "${HIDES:-}" ] || answers || exit 2

gave_up() { [ "$(grep -l 'the store has lost rows' "$DIR"/n?.log | wc -l)" = 3 ]; }
for _ in $(seq 30); do gave_up && break; timeout 3 tessera get a/old25 >/dev/null 2>&1; sleep 1; done
gave_up || exit 2
[ -n "${HIDES:-}" ] || tessera put acct/90000001 1 >/dev/null      # the other range goes on
grep -h -o -m1 'the store has lost rows.*' "$DIR"/n?.log | cut -c1-200

store=$DIR/c/n2/data/current/store
restart_damaged() {
  : >"$DIR/n2.log"; start 2
  for _ in $(seq 100); do grep -q 'the store has lost rows' "$DIR/n2.log" && break; sleep 0.2; done; sleep 2
}
for again in $(seq "${AGAIN:-0}"); do
  for _ in 1 2; do stop 2; restart_damaged; done            # so the journal is trimmed
  stop 2; mv "$store/rows-v2/CURRENT" "$DIR/current$again"; restart_damaged
done

rm "$DIR/outage"; stop 2
for again in $(seq "${AGAIN:-0}"); do mv "$DIR/current$again" "$store/damaged/$((again + 1))-rows-v2/CURRENT" || exit 2; done
for n in ${STAYS:+1 3}; do stop $n; start $n; done
for delay in ${KILL:+$(seq 0.01 0.003 0.15)}; do start 2; sleep "$delay"; stop 2 -KILL; done 2>/dev/null
start 2
answers || { tessera status | sed -n '/^RANGE/,$p' | cut -c1-200; echo "the range stays down"; exit 1; }
for i in $(seq 10 39); do
  [ "$(tessera get "a/old$i" 2>/dev/null)" = "$(cat "$DIR/row$i")" ] || { echo "a/old$i is wrong"; exit 1; }
done
for _ in $(seq 60); do tessera status | grep -q 'damaged on' || break; sleep 0.5; done
echo "the range is back, with every row as it was last written"
tessera check --dry-run && ! tessera status | grep 'damaged on' || exit 1
