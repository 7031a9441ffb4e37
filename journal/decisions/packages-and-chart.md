# A Debian package, an image, a Helm chart and a dashboard

Status: current.

A trial as a new operator found nothing to install but a program to copy. It also found that Kubernetes' defaults deadlock with `/readyz`, and that a
pod's own memory loses the anchor. The risk in all packaging is the same: a tool restarts several nodes at once, or makes a restart count as a reboot.
The alternatives below were reasoned about, and not built, unless they have a figure.

## The package

debhelper builds it around a finished program. It finds the libraries' versions, splits off the symbols and makes the user. `cargo-deb` would have had to be compiled in every CI run.
The package has 13 MB, of the ordinary build.

Debian restarts a service on upgrade. This package does not, since unattended upgrades reach all machines within the hour.
A wrong guess: `--no-start` was expected to leave the rest of debhelper's scripts, but it also drops the stop on removal and the reload of the unit. Two short scripts put them back.
The settings are an example, and no conffile, because every node must edit them and would be asked about it on each change of ours.
The unit in `deploy/` keeps `/usr/local/bin`, as older runbooks need. A bare `ExecStart=tessera` would have served both, but a forgotten copy there would hide every upgrade.

## The image

It is built from scratch, of the stripped program and the libraries that `ldd` names: 19 MB compressed. A static program would have needed another build of RocksDB.
`chown` is there so that the chart needs no second image.

The first version used `COPY --chown` for the data folder, and Buildah's own rootless mode, which failed for a user without subordinate ids. The build now needs only one mapped user,
and the empty folder has mode 1777.

## The chart

| question | chosen | rejected |
|---|---|---|
| How does a node learn its zone? | a StatefulSet for each zone | One set would roll by itself. But its pods must read their machine's label, which takes rights over nodes or a very recent Kubernetes, and a missing label would put all replicas in one zone |
| Who restarts pods? | the operator, in a loop of four lines | Rolling updates run in all sets at once, and ignore the disruption budget |
| Where is the anchor? | a `hostPath` under `/run/tessera-pods` | `emptyDir` ends with the pod. `/run/tessera` may belong to a node under systemd |
| How does a pod get its own key? | the set's secrets are projected side by side | `subPathExpr` would hide the others' keys, but such a mount never sees a renewal |
| Who founds the cluster? | a plain Job, only at installation | A `post-install` hook runs after `--wait`, which waits for pods that are not ready until the hook has run |

## What the tests show

Packing takes 14 s, and the whole stage 62 to 78 s on a busy machine. It passes as root, and as a user who is only mapped; the init container runs only in the first case.

That the anchor's file still exists would prove little. So both tests stop one node of three, and then restart another, which becomes ready only if its anchor has survived.
Two controls failed at just that wait: one deleted `/run/tessera` between the stop and the start, and one had the init container give the folder to root.

The manual's loop for upgrades was run once on the API server, with a script marking the pods ready. Nothing has run under systemd, a container runtime, a kubelet or Grafana.
The test plays the first three by what the unit, the image and the pods declare, so it shares any mistake of ours about what they do.
