# A clock that was once ahead stopped the Go client's writes

Status: fixed.

An independent, model-run test of the clients and connectors found this in `9552655c`, with
`a-clock-that-was-once-ahead-stops-the-go-clients-writes.py`.

## How it showed

An application's clock was a day ahead for one write. Every later write of that process was rejected with OUT_OF_RANGE.

## Cause

`uuid.NewV7` keeps the greatest time that it has seen, and never gives an earlier one.

## Fix

`NewID` reads the clock for each id. It still keeps ids in the order of their making, unless the clock has gone back by
a second or more.

## Cost

Ledger rows from before and after such a step sort by the clock, as in the other clients.

## Test

`TestIDsFollowAClockThatIsSetBack`, in `clients/go/names_test.go`.
