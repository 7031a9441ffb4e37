#!/bin/bash
# One sector of one table on n2 cannot be read (EIO), which is how a real disk reports a bad block: it has
# checksums of its own. Whenever n2 ends, it is started again, as by systemd. n1's disk dies as well. Range 2 has
# two sound copies, with all their promises.
#
# What must happen: a block that fails to read again is a bad block, and costs only its own rows. Range 2 goes on.
#
# It needs a C compiler. WHERE=end puts the sector at the table's end. FAULT=flip, a flipped bit in the same
# sector, is the control.
#     SECTORS=17 makes that many in a row unreadable, and WHERE=manifest puts one in a file that is no table.
#     WHERE=journal puts it in a page of the journal that is not in use, and WHERE=format in the file FORMAT.
set -u; exec 2>&1
PORT=${PORT:-11000}; DIR=$(mktemp -d); pids=()
trap 'touch "$DIR/end"; kill "${pids[@]}" $(cat "$DIR/pid" 2>/dev/null) 2>/dev/null; wait; rm -rf "$DIR"' EXIT
export TESSERA_ADDR=127.0.0.1:$((PORT + 6))
field() { python3 -c "import json; v = json.load(open('$DIR/c/cluster.json'))['nodes'][$1 - 1]['$2']; print(*(v if type(v) is list else [v]))"; }
stop() { local pid=$(field "$1" pid); kill "$pid"; while kill -0 "$pid" 2>/dev/null; do sleep 0.1; done; }
cc -shared -fPIC -o "$DIR/sector.so" -xc - <<'C' || exit 2
// Reads of the file with inode BAD_INODE fail if they touch the BAD_BYTES at BAD_OFFSET.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_bad(int file, off_t at, size_t length) {
  struct stat about; off_t bad = atoll(getenv("BAD_OFFSET"));
  if (fstat(file, &about) || !S_ISREG(about.st_mode) || about.st_ino != strtoull(getenv("BAD_INODE"), 0, 10)) return 0;
  if (at < 0) at = lseek(file, 0, SEEK_CUR);
  return at < bad + atoll(getenv("BAD_BYTES")) && at + (off_t)length > bad && (errno = EIO);
}
ssize_t pread(int file, void *to, size_t length, off_t at) { return is_bad(file, at, length) ? -1 : syscall(SYS_pread64, file, to, length, at); }
ssize_t pread64(int file, void *to, size_t length, off_t at) { return pread(file, to, length, at); }
size_t fread_unlocked(void *to, size_t size, size_t count, FILE *from) {      // The C library would not call this read().
  if (!is_bad(fileno(from), ftello(from), size * count)) return fread(to, size, count, from);
  from->_flags |= _IO_ERR_SEEN; return 0;
}
ssize_t read(int file, void *to, size_t length) { return is_bad(file, -1, length) ? -1 : syscall(SYS_read, file, to, length); }
C
tessera dev --nodes 3 --ranges 2 --dir "$DIR/c" --base-port "$PORT" >/dev/null 2>&1 & pids+=($!)
for _ in $(seq 150); do [ -f "$DIR/c/cluster.json" ] && break; sleep 0.2; done; [ -f "$DIR/c/cluster.json" ] || exit 2

tessera put acct/90000001 100 >/dev/null || exit 2                                                               # range 2
for i in $(seq 10 39); do tessera put "a/old$i" "$(head -c 30000 /dev/urandom | base64 -w0)"; done >/dev/null   # range 1
sleep 5; stop 2
table=$(ls -S "$DIR"/c/n2/data/current/store/rows-v*/*.sst | head -1)
offset=$([ "${WHERE:-data}" = data ] && echo 499712 || echo $((($(stat -c %s "$table") - 1500) / 4096 * 4096)))
[ "${WHERE:-}" = manifest ] && { table=$(ls "$DIR"/c/n2/data/current/store/rows-v*/MANIFEST-* | tail -1); offset=0; }
[ "${WHERE:-}" = format ] && { table=$DIR/c/n2/data/FORMAT; offset=0; ln "$table" "$DIR/keeps-the-inode"; }
[ "${WHERE:-}" = journal ] && { read -r table offset < <(python3 -c "
import glob
print(*next((file, at) for file in glob.glob('$DIR/c/n2/data/current/journal/*') for pages in [open(file, 'rb').read()]
            for at in range(len(pages) - 4096, 0, -4096) if not any(pages[at:at + 4096])))") || exit 2; }
inode=$(stat -c %i "$table")
if [ "${FAULT:-eio}" = flip ]; then
  inode=0; python3 -c "
with open('$table', 'r+b') as table:
    table.seek($offset); byte = table.read(1)[0]; table.seek($offset); table.write(bytes([byte ^ 1]))"
fi
n2=$(field 2 argv)
while [ ! -e "$DIR/end" ]; do       # as the systemd unit does
  BAD_INODE=$inode BAD_OFFSET=$offset BAD_BYTES=$((${SECTORS:-1} * 4096)) LD_PRELOAD=$DIR/sector.so $n2 2>>"$DIR/n2.log" & echo $! >"$DIR/pid"; wait $!
  echo $? >>"$DIR/exits"; sleep 2
done & pids+=($!)
sleep 5; stop 1; rm -rf "$DIR/c/n1/data"
for i in $(seq 10 39); do echo "append a/old$i x"; done | tessera txn >/dev/null 2>&1      # one transaction that needs the sector
$(field 1 argv) 2>/dev/null & pids+=($!)

good=0; bad=0; end=$((SECONDS + 70))
while [ $SECONDS -lt $end ]; do
  if tessera txn 'add acct/90000001 1' >/dev/null 2>&1; then good=$((good + 1)); else bad=$((bad + 1)); fi; sleep 0.5
  [ $good -ge 30 ] && break
done
grep -m1 -i 'input/output' "$DIR/n2.log" | cut -c1-260
tessera status | grep -E '^(ALARM|n[123] )' | cut -c1-200
exits=$(grep -c 74 "$DIR/exits" 2>/dev/null)
echo "n2 ended ${exits:-0} times with code 74; in range 2, $good payments committed and $bad failed"
[ $good -ge 30 ] && [ "${exits:-0}" -le 2 ]
