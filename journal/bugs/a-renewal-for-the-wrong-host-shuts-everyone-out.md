# A renewal for the wrong host was taken up, and shut everyone out

Status: fixed.

An independent, model-run test of every promise under TLS found this. The nodes' certificates were renewed without the
host at which they are dialled. Each node took its new one up, and from then on no client or peer could connect.

## Cause

The hosts were checked only at the start. A reload checked the name and the role, and only those of a node.

## Fix

The check at the start leaves the advertised addresses with the certificates, and every reload checks them again. A feed
server does not know where it is dialled, so it demands one of its earlier hosts, and a role that may serve.

## Cost

A feed server needs a restart to change all its hosts at once. A host that a node does not advertise, such as a load
balancer's, is not checked.

## Test

`crates/access/tests/renewals.rs`.
