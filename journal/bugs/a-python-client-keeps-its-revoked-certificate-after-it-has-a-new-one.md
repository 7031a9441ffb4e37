# A Python client kept its revoked certificate after it had a new one

Status: fixed.

An independent, model-run test of the clients and connectors found this in `9552655c`, with
`a-python-client-keeps-its-revoked-certificate-after-it-has-a-new-one.py`.

## How it showed

An operator gave an application a new name and revoked the old one, as the manual says. Every call was then rejected
until the application made a new client.

## Cause

The folder was read again only for a link that was shunned, and a marked refusal shuns none. gRPC itself connected again
with the old certificate.

## Fix

A refusal for the certificate makes the link read the folder. If the files have changed since that request was sent, it
is sent again.

The same test later failed once for Rust, which looked at its folder only every second, and so could dial with the old
certificate. It now reads the folder before each connection.

## Cost

Each such refusal reads three files.

## Test

`test_a_new_certificate_is_taken_up_when_the_old_is_revoked`, in `conformance/test_recovery.py`, which runs against
every client.
