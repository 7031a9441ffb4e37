# The Java client kept old addresses for half a minute

Status: fixed.

An independent, model-run test of the code against its libraries and services found this in `9552655c`, with
`the-java-client-keeps-old-addresses-for-half-a-minute.py`.

## How it showed

Three nodes were restarted in turn at new addresses under their old names, as pods are. Once the third had gone,
payments failed for many seconds.

## Cause

`InetAddress.getAllByName` answers from the JVM's cache for 30 s, and the client asked just as each node stopped.

## Fix

That cache tells spellings apart, and DNS does not. So the client spells a name with other capitals in each second of a
minute. TLS still checks the name as it was given. This rests on how the JDK happens to work: should a later one fold
case, the old delay returns, and the test says so.

## Fixes that were not taken

Setting `networkaddress.cache.ttl` would change the whole application. A resolver that speaks DNS itself would pass over
the system's own configuration, and gRPC's shaded Netty has none.

## Cost

A name takes up to 64 entries of the JVM's cache. A name with fewer than five letters has too few spellings to get the
whole gain, and needed [a second fix](the-java-client-keeps-the-old-addresses-of-short-names.md).

## Test

`test_names_are_looked_up_anew`, in `conformance/test_recovery.py`, which runs against every client.
