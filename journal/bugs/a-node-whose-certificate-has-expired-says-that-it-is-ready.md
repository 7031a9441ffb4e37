# A node whose certificate had expired said that it was ready

Status: fixed.

An independent, model-run test of every promise under TLS found this. The node's peers had cut it off, but `/readyz`
answered 200 to a probe that does not verify certificates. A rolling restart then stopped a second node, and the ranges
had no majority.

## Cause

Readiness must not depend on other nodes being up, so a node that hears nobody is still ready. It did not look at its own
certificate.

## Fix

`/readyz` and gRPC's health service both fail from the moment at which the certificate or its authority expires.

## Cost

None.

## Test

`access::a_node_is_not_ready_while_its_certificate_has_expired`.
