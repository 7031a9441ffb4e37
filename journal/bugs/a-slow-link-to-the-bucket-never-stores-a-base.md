# A slow link to the bucket never stored a base

Status: fixed.

An independent, model-run test of the code against its libraries and services found it, with `a-slow-link-to-the-bucket-never-stores-a-base.py`.

## How it showed

A node could send 5 Mbit/s to the bucket. Every try at a base of 30 MB was thrown away after 30 s, and `backup start` never returned.

## Cause

The library allows each request 30 s, body included, and three pieces of 8 MiB went side by side.

## Fix

An upload gets that time once for each 512 KiB. Three pieces side by side then need about 0.4 Mbit/s.

## What was tried or weighed first

A limit on the time without progress would be better, but the library's covers only the answer, and it gives no way to watch a body being sent.

## Cost

A server that takes a large upload and never answers is given up on after as much as eight minutes. Other holders ship meanwhile.

## Test

`a_large_upload_may_take_longer_than_any_other_request`, in the archive's tests.
