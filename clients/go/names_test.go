package tessera

import (
	"context"
	"errors"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"
)

func TestIDsNameRowsAndReadAsTheCommandLineDoes(t *testing.T) {
	id := RequestID{"acct/a", uuid.MustParse("01900000-0001-7000-8000-0000000000ff")}
	expect(t, id.Row("l/", 0), "l/fe6ffffffffe8fff7fffffffffffff00")
	expect(t, id.Row("l/", 0x1a2), "l/fe6ffffffffe8fff7fffffffffffff00/01a2")
	expect(t, id.Time().UnixMilli(), 0x0190_0000_0001)
	expect(t, id.String(), "01900000-0001-7000-8000-0000000000ff at acct/a")
	id.HomeKey = "-a"
	expect(t, id.String(), "hex:01900000-0001-7000-8000-0000000000ff at 2d61")

	older, newer := NewLedgerID("l/"), NewLedgerID("l/")
	expect(t, older.HomeKey, older.Row("l/", 0))
	expect(t, newer.HomeKey < older.HomeKey, true)
}

func TestIDsFollowAClockThatIsSetBack(t *testing.T) {
	NewID("while it is ahead")
	// In here it is the year 2000, and time stands still.
	synctest.Test(t, func(t *testing.T) {
		older, newer := NewID("a"), NewID("a")
		expect(t, newer.Time().UnixMilli(), time.Now().UnixMilli())
		expect(t, older.UUID.String() < newer.UUID.String(), true)
		expect(t, newer.UUID.Version(), 7)
	})
}

func TestAPrefixEndsAfterItsLastKey(t *testing.T) {
	for prefix, end := range map[string]string{"": "", "a/": "a0", "a\xff\xff": "b", "\xff": "", "\xfe": "\xff"} {
		expect(t, Prefix(prefix), Scan{Start: prefix, End: end})
	}
}

func TestEveryUsualSpellingOfAnAddress(t *testing.T) {
	parsed := must(parseAddresses([]string{"db1, DB2.:7,", "GRPC://10.0.0.1:9/", "[fd00::1]:8", "[::1]", "::1"}))
	expect(t, strings.Join(parsed, " "), "db1:7401 DB2.:7 10.0.0.1:9 [fd00::1]:8 [::1]:7401 [::1]:7401")
	for _, wrong := range []string{"", "7401", ":7401", "db1:", "db1:70000", "db1:1:2", "db 1", "ftp://db1", "db1/x"} {
		expect(t, kind(parseAddresses([]string{wrong})), "rejected")
	}
	expect(t, certifiedAddress("db1.:7"), "db1:7")
	expect(t, certifiedAddress("[fe80::1%eth0]:7"), "[fe80::1]:7")
}

func TestANameIsReachedThoughItsFirstAddressesAreSilentOrRefuse(t *testing.T) {
	working, _ := net.Pipe()
	refused := errors.New("refused")
	dial := func(ctx context.Context, ip string) (net.Conn, error) {
		switch ip {
		case "works":
			return working, nil
		case "silent":
			<-ctx.Done()
		}
		return nil, refused
	}
	expect(t, must(dialFirst(t.Context(), []string{"silent", "refuses", "works"}, dial)), working)
	_, err := dialFirst(t.Context(), []string{"refuses", "refuses"}, dial)
	expect(t, err, refused)
}

// No name server answers in these tests. Until this time it does not even refuse.
var nameServerSilentUntil atomic.Int64

func init() {
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		time.Sleep(time.Until(time.Unix(0, nameServerSilentUntil.Load())))
		return nil, errors.New("the lookup was awaited")
	}}
}

func TestAFeedOutlastsASlowLookup(t *testing.T) {
	nameServerSilentUntil.Store(time.Now().Add(feedSilenceMax + time.Second).UnixNano())
	err := receiveFeed(t.Context(), "feed.tessera.test:7400", nil, nil, nil)
	expect(t, strings.Contains(err.Error(), "the lookup was awaited"), true)
}

func TestEachDialBeginsWithAnotherAddress(t *testing.T) {
	var firsts firstAddresses
	var order []string
	// A name server may turn its answer too.
	for _, answer := range []string{"b c a", "b c a", "c a b", "a b c"} {
		order = append(order, strings.Join(firsts.next("db:7401", strings.Fields(answer)), ""))
	}
	expect(t, strings.Join(order, " "), "bca cba acb bac")
	expect(t, firsts.next("other:7401", []string{"b", "a"})[0], "b")
}
