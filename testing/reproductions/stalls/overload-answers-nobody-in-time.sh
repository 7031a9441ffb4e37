#!/bin/bash
# Tessera's own client, which hardly resends, offers a cluster three times what it was just seen to carry, with a
# timeout of 300 ms, which is ample at rest.
#
# What must happen: overload is refused (promise 11), and the rest is served. In the median second, the cluster
# answers at least a fifth of what it can carry.
#
# Give it four cores. The arguments are passed on to the bench.
set -u; exec 2>&1
PORT=${PORT:-11000}; DIR=$(mktemp -d); export TESSERA_ADDR=127.0.0.1:$PORT,127.0.0.1:$((PORT + 3)),127.0.0.1:$((PORT + 6))
trap 'kill -9 $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$DIR"' EXIT
read -ra cores <<< "$(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | while IFS=- read -r a b; do seq "$a" "${b:-$a}"; done | xargs)"
[ ${#cores[@]} -ge 4 ] || exit 2
for n in 0 1 2; do
    taskset -c "${cores[0]},${cores[1]}" tessera serve --name n$n --zone z$n --data-dir "$DIR/n$n" --listen 127.0.0.1:$((PORT + 3 * n)) 2>/dev/null &
done
tessera init >/dev/null || exit 2
[ $# = 0 ] && set -- --skew merchant
bench() { taskset -c "$(IFS=,; echo "${cores[*]:2}")" tessera bench transfer --any-cluster "$@" 2>&1 | awk '/commits\/s/ { print $3 }'; }
median() { sort -n | awk '{ all[NR] = $1 } END { print all[int((NR + 1) / 2)] + 0 }'; }

capacity=$(bench "$@" --clients 500 --seconds 5 | median)
easy=$(bench "$@" --rate $((capacity / 4)) --timeout 0.3 --seconds 5 | median)
seconds=$(bench "$@" --rate $((capacity * 3)) --timeout 0.3 --seconds 15)
echo "answers in each second of the overload:" $seconds
overloaded=$(echo "$seconds" | median)
echo "it carries $capacity/s. Within 300 ms it answers $easy/s of $((capacity / 4))/s, and $overloaded/s of $((capacity * 3))/s"
[ "$capacity" -gt 0 ] && [ $((easy * 5)) -ge "$capacity" ] || exit 2
[ $((overloaded * 5)) -ge "$capacity" ]
