# A dead first name server stopped a Go feed

Status: fixed.

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** With the first of two name servers dead, a Go feed never connected.

**Cause.** Its five seconds of silence began before the lookup, which took the resolver's own five.

**Fix.** They begin once the connection is made. That costs nothing.

**Test.** `TestAFeedOutlastsASlowLookup` in `clients/go/names_test.go`, and the script of this name in `testing/reproductions/clients`.
