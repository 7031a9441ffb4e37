# The Python client takes a feed's certificate for a node

Status: fixed.

An independent, model-run test of every promise under TLS found this in `9552655c`, with
`the-python-client-takes-a-feeds-certificate-for-a-node.py`.

## How it showed

A feed server's certificate named a host that a node had too. While that node was down, a stand-in with the feed's key
listened on its port, and the Python client believed its COMMITTED.

## Cause

The other three clients check the role in the server's certificate. Python's gRPC checks the authority and the host, and
has no hook for anything else.

## Fix

The client first makes a handshake of its own through `ssl`, which verifies the server's certificate and its role. It then
gives gRPC just that certificate to trust, in place of the authority. So the check holds for every connection that gRPC
makes. If gRPC meets another certificate, as after a renewal or behind a balancer, the client goes to meet more.

## Cost

Each server takes one more handshake. Behind a balancer, connections fail and are tried again until the client has met
enough of its nodes, which takes longer the more there are. A feed makes a few such handshakes whenever it connects.

## A failed fix

At first gRPC spoke plain HTTP/2 to a proxy within the process, which did the TLS and checked the role. That replaced a
mature stack with 200 lines, and independent tests found eight things that the old one had done and the new one did not:
intermediate authorities, names that end in a dot, underscores under wildcards, slow lookups, failed lookups, renewals that
are half done, hundreds of connections within the limit on open files, and scans beside busy threads. Three were mended
one by one. The last two came from the design, so it was undone. Pinning had been passed over then because of balancers.

A name that only nodes' certificates have would need all of them to be issued anew.

## Test

The script, and `conformance/test_roles.py`, which puts each language's client and feed before a server of another role.
