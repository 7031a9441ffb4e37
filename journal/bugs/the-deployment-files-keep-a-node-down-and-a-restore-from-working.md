# The deployment files kept a node down, and a restore from working

Status: fixed.

**Found by** a model's reading of those files.

**How it showed.** It was only read. The manual had the archive's folder added to `ReadWritePaths` as it is, and systemd starts no unit while such a path is missing. The chart's Job got neither the keys nor the mount for an archive. The image had no `/var/tmp`, where commands sort.

**Cause.** The files were tested with a new cluster, and without a backup.

**Fix.** The manual gives the path with a `-`. The Job gets `env`, `volumes` and `volumeMounts`. The image has `/var/tmp`, and pods, whose root is read-only, mount an empty folder there.

**Test.** `test_the_job_has_what_a_restore_needs`, and the test of the image. No systemd has run the unit, and no Job has restored.
