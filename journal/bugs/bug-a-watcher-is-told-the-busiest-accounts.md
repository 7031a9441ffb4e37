# A watcher is told the busiest accounts

Status: fixed.

**Who found it.** An independent, model-run test of a month's end under TLS, on `ec2cf762`.

**How it showed.** Among 48 nodes, `Admin/Status` gave a certificate with the role `watch` the key of a busy merchant.

**Cause.** Keys that have gatherers are listed in the map, and `Map::without_secrets` is older than that list.

**Fix.** It leaves them out. The map's only other keys are the ranges' starts, which every role needs for routing.

**Cost.** None. No command printed the list.

**Test.** `a_watcher_is_told_no_hot_key`, in `tessera-map`.
