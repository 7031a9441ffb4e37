# A redirected upload counted as archived

Status: fixed.

An independent, model-run test of the code against its libraries and services found it, with
`a-redirected-upload-counts-as-archived.py`. A gateway answered 303 for ten seconds. The nodes never shipped those
writes again, and no later time could be restored.

**Cause.** The HTTP client followed the redirect with a GET, and the notice's 200 passed for the upload's.

**Fix.** An answer that comes from another address is a failure, and an upload counts only once the object is found with
its length.

**Not taken.** A client of our own that follows no redirect. It would have to repeat all of the library's settings for
proxies, certificates and timeouts.

**Cost.** One HEAD for each object. A gateway that redirects reads on purpose no longer works.

**Test.** `gateways::an_upload_that_never_reached_the_bucket_fails`.
