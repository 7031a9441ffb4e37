#!/bin/bash
# `tessera-harness run` gets half a core, as on a busy build machine, with every node up and no fault but a
# jumping clock. It offers more than the cluster can then carry.
#
# What must happen: the harness does not judge speed, as its `PATIENCE` says. Or else it says that the machine was
# too slow, and not that a promise was broken.
#
# It needs `tessera-harness` on the PATH. With the argument `control` it takes all cores.
# Half of a fast core can be enough. BUSY=N has N busy loops share the core with it, where the default is one.
set -u
DIR=$(mktemp -d); trap 'kill $(jobs -p) 2>/dev/null; wait; rm -rf "$DIR"' EXIT
command -v tessera tessera-harness >/dev/null || exit 2
pin=()
if [ $# = 0 ]; then
    pin=(taskset -c "$(taskset -cp $$ | sed 's/.*: //; s/[-,].*//')")
    for _ in $(seq "${BUSY:-1}"); do "${pin[@]}" timeout 180 sh -c 'while :; do :; done' & done
fi
"${pin[@]}" timeout -s INT 180 tessera-harness run --seed 7 --time 1s --faults clock-jump \
    --dir "$DIR" --base-port "${PORT:-11000}" --tessera "$(command -v tessera)" > "$DIR/said" 2>&1
grep -E "trial|cured|the run failed|every promise" "$DIR/said"
grep -q "every promise was kept" "$DIR/said" && exit 0
grep -q "in vain until .*a majority" "$DIR/said" && exit 1
exit 2
