# For scripts to source: a `tessera dev` cluster in a temporary folder, which ends with the script.

tessera=$(realpath "${CARGO_TARGET_DIR:-target}/release/tessera")
base_port=${BASE_PORT:-7401}
export TESSERA_ADDR=127.0.0.1:$base_port,127.0.0.1:$((base_port + 3)),127.0.0.1:$((base_port + 6))
export TESSERA_DEV_DIR=
export TESSERA_ANCHORS
TESSERA_ANCHORS=$(mktemp -d /dev/shm/tessera-script-XXXXXX)

# Takes options for `tessera dev`, and returns once every node serves.
start_cluster() {
    TESSERA_DEV_DIR=$(mktemp -d -t tessera.XXXXXX)
    "$tessera" dev --base-port "$base_port" "$@" >/dev/null &
    local dev=$!
    until [[ -e $TESSERA_DEV_DIR/cluster.json ]]; do
        kill -0 "$dev" 2>/dev/null || return 1
        sleep 0.1
    done
}

# Ends the script's background jobs, the cluster among them. After a failure the logs are kept.
stop_cluster() {
    local status=$? running
    mapfile -t running < <(jobs -pr)
    [[ ${#running[@]} -eq 0 ]] || kill "${running[@]}" 2>/dev/null || true
    wait
    rm -rf "$TESSERA_ANCHORS"
    if [[ $status -eq 0 ]]; then
        rm -rf "$TESSERA_DEV_DIR"
    else
        echo "The nodes' logs and data are in $TESSERA_DEV_DIR" >&2
    fi
}
trap stop_cluster EXIT

pid_of() {
    sed -n "/\"name\": \"$1\"/,/\"pid\"/s/.*\"pid\": \([0-9]*\).*/\1/p" "$TESSERA_DEV_DIR/cluster.json"
}
