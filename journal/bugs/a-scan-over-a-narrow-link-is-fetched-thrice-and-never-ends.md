# A scan over a narrow link was fetched thrice, and never ended

Status: fixed.

An independent, model-run test of the clients and connectors found this in `9552655c`, with
`a-scan-over-a-narrow-link-is-fetched-thrice-and-never-ends.py`.

## How it showed

`tessera scan` of 4 MB over 8 Mbit/s failed each time, although the link carries that in four seconds.

## Cause

Only whole answers counted as signs of life. So the call went to both other replicas too, and the three copies shared
the link.

## Fix

One rule now holds in all four clients. A call is not sent elsewhere while its request may still be leaving, or while it has a get or a scan and its node is in the middle of an answer, but it waits for at most half its time. The node itself is judged as before, so other calls leave it at once.

Python's gRPC does not show bytes, but it shows a stream's headers, which a node sends with the answer's first bytes. So
Python makes such calls as streams. Its gRPC also sent pings to size its window, which waited behind the answer and ended
the connection after five seconds. Those are turned off.

## Failed fixes

The first fix was for Rust alone, and took arriving bytes for health. That client then
[never left a node whose answer trickled](the-rust-client-never-leaves-a-node-whose-answer-trickles.md). For Python, counting
bytes in a proxy within the process was tried. It took a third more CPU for each read, and starved beside busy threads.

## Cost

A read at a node whose link alone is slow takes up to half its timeout. A node that dies in the middle of a large answer is
left a second later, or in Python after half the timeout. Python watches eight calls to a node at a time, each on a thread.
A node that is silent before its answer begins, as on a new connection with a long round trip, is still left, and the copies then share the link.

## Test

The script, and `conformance/test_narrow_links.py` for every client. There,
`test_an_answer_that_begins_after_a_silence_comes_in_one_copy` shows what is left in Python, and is expected to fail.
