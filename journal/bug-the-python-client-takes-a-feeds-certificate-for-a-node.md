# The Python client takes a feed's certificate for a node

An independent, model-run test of every promise under TLS found this in `9552655c`, with
`the-python-client-takes-a-feeds-certificate-for-a-node.py`.

## How it showed

A feed server's certificate named a host that a node had too. While that node was down, a stand-in with the feed's key
listened on its port, and the Python client believed its COMMITTED.

## Cause

The other three clients check the role in the server's certificate. Python's gRPC checks the authority and the host, and
has no hook for anything else.

## Fix

gRPC speaks plain HTTP/2 to a proxy within the process, which does the TLS with Python's `ssl`, and checks the role before
it passes a byte on. The proxy listens on the loopback address, and serves only a caller that has a connection's random
secret. Feeds take the same way.

## Cost

Each connection under TLS has a thread, and its bytes pass through Python. On a busy machine, a read took
2.8 to 3.2 ms of the client's CPU, where it had taken 2.3 to 2.6 ms.

## Fixes that were not taken

A handshake beforehand through `ssl` says nothing of the connection that gRPC makes afterwards. Pinning the certificate
that it showed would, but fails behind a balancer. A name that only nodes' certificates have would need all of them to
be issued anew.

## Test

The script, and `conformance/test_roles.py`, which puts each language's client and feed before a server of another role.
