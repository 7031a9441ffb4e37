package tessera

import (
	"net"
	"sync/atomic"
	"time"
)

// More than headers and pings come to.
const begunBytesMin = 2 << 10

// arrivals tells whether a node is in the middle of a large answer.
type arrivals struct {
	// Since the last whole answer.
	bytes atomic.Int64
	last  atomic.Pointer[time.Time]
}

func (a *arrivals) finish() {
	a.bytes.Store(0)
	a.last.Store(nil)
}

func (a *arrivals) isUnfinished() bool {
	last := a.last.Load()
	return last != nil && time.Since(*last) < patience
}

type watchedConn struct {
	net.Conn
	arrivals *arrivals
}

func (c watchedConn) Read(buffer []byte) (int, error) {
	bytes, err := c.Conn.Read(buffer)
	if c.arrivals.bytes.Add(int64(bytes)) >= begunBytesMin && err == nil {
		c.arrivals.last.Store(new(time.Now()))
	}
	return bytes, err
}
