# A malformed request ended its whole stream

Status: fixed.

**Found by** an independent, model-run stress test.

**How it showed.** The second of three requests in a batch had a readable tag and bad protobuf within. The stream ended, and the sound request behind it was left unknown.

**Cause.** The decoder passed any error within a request on as an error of the batch, although the request's length was known.

**Fix.** After an error it reads the request once more, for the tag alone, and fails just that request. Only a request whose tag cannot be found still ends the stream. Sound requests cost no more than before.

**Test.** `bad_protobuf_spoils_only_its_own_request_wherever_the_tag_stands` in `crates/api/tests/decode.rs`, the comparison with prost in `testing/decoders`, and the script of this name in `testing/reproductions/contract`.
