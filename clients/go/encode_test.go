package tessera

import (
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	pb "tessera.example/tessera.git/clients/go/tesserapb"
)

func TestEveryFieldIsEncodedAsTheContractSays(t *testing.T) {
	long, now := strings.Repeat("v", 20_000), time.Now()
	sealed := must(NewTransaction().WithID(RequestID{"home", [16]byte([]byte("0123456789abcdef"))}).
		IfExists("a").IfAbsent("b").IfEquals("c", nil).IfAtLeast("d", -1<<63).IfAtMost("e", 0).
		Get("f").Scan(Scan{"", "g", 0, true}).Put("h", []byte(long)).Delete(long).Add("i", -300).AddQuietly("j", 1).
		Append("k", []byte("l")).IfVersion("m", "n").Premise("o", "").IfBefore(time.UnixMilli(1 << 40)).
		IfStampedBefore(time.UnixMilli(7)).seal())
	var got, want pb.RequestBatch
	encoded := appendTagged(nil, &sending{request: &sealed, tag: 1 << 50, deadline: now.Add(2*time.Second + 1)}, now)
	encoded = appendTagged(encoded, &sending{request: &request{}, deadline: now.Add(-time.Hour), asksOnlyIfAlive: true}, now)
	must(0, proto.Unmarshal(encoded, &got))
	must(0, prototext.Unmarshal([]byte(`
		requests { tag: 0x4000000000000 timeout_ms: 2001 request {
			id { home_key: "home" uuid: "0123456789abcdef" }
			guards: [
				{ key: "a" exists: true }, { key: "b" exists: false }, { key: "c" equals: "" },
				{ key: "d" at_least: -9223372036854775808 }, { key: "e" at_most: 0 },
				{ key: "m" version: "n" }, { key: "o" premise: "" }, { before_unix_ms: 0x10000000000 },
				{ stamped_before_unix_ms: 7 }
			]
			operations: [
				{ get { key: "f" } }, { scan { end: "g" limit: 1000 reverse: true } },
				{ put { key: "h" value: "`+long+`" } }, { delete { key: "`+long+`" } },
				{ add { key: "i" delta: -300 } }, { add { key: "j" delta: 1 quiet: true } },
				{ append { key: "k" suffix: "l" } }
			]
		} }
		requests { timeout_ms: 1 probe: true request {} }`), &want))
	expect(t, proto.Equal(&got, &want), true)
}

func TestTheHomeKeyIsTheFirstThatIsWrittenOrElseRead(t *testing.T) {
	transaction := NewTransaction().IfBefore(time.Now()).IfExists("guarded")
	expect(t, must(transaction.seal()).home, "guarded")
	expect(t, must(transaction.Get("read").Get("other").seal()).home, "read")
	expect(t, must(transaction.seal()).id, nil)
	expect(t, must(transaction.Delete("written").Delete("other").seal()).id.HomeKey, "written")
	first, second := must(transaction.seal()), must(transaction.seal())
	expect(t, *first.id == *second.id, false)
}
