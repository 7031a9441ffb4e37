# shellcheck shell=bash
# What the installers share. `apt install` and `apt download` take packages.

as_root=()
[[ $EUID -eq 0 ]] || as_root=(sudo)

apt() {
    command -v apt-get >/dev/null || { echo "${*: -1} is missing; install it" >&2 && exit 1; }
    [[ -n ${updated:-} ]] || "${as_root[@]}" apt-get update -qq
    updated=true
    case $1 in
        install) "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get -qq --no-install-recommends "$@" ;;
        *) apt-get -qq "$@" ;;
    esac
}
