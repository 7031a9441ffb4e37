# No alert fired when every pod was gone

Status: fixed.

**Found by** an independent, model-run test of the product in other surroundings.

**How it showed.** Prometheus finds the nodes by DNS. When their pods had no machines, no rule fired.

**Cause.** The rules tested `up == 0`. A target that discovery drops has no series at all.

**Fix.** `TesseraClusterDown` fires for a job that had targets within a day and has none that answers, and for good if there is no job. `TesseraNodesMissing` compares the members with the targets. A job that is renamed pages for a day.

**Test.** `deploy/alerts.test.yml`, and the script of this name.
