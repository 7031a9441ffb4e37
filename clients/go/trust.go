package tessera

import (
	"bytes"
	"context"
	"crypto/x509"
	"net"
	"time"

	"google.golang.org/grpc/credentials"
)

// How long a reading of the authorities' file vouches for an open connection.
const trustedFor = time.Second

// rechecked credentials end a connection once the file no longer has its server's authority.
type rechecked struct {
	credentials.TransportCredentials
	file string
}

func (r rechecked) Clone() credentials.TransportCredentials {
	return rechecked{r.TransportCredentials.Clone(), r.file}
}

func (r rechecked) ClientHandshake(ctx context.Context, host string, plain net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secured, info, err := r.TransportCredentials.ClientHandshake(ctx, host, plain)
	if err != nil {
		return nil, nil, err
	}
	return &recheckedConn{Conn: secured, file: r.file, chain: info.(credentials.TLSInfo).State.PeerCertificates}, info, nil
}

type recheckedConn struct {
	net.Conn
	file   string
	chain  []*x509.Certificate
	readAt time.Time
	// The last contents of the file that vouched for the chain.
	vouching []byte
}

func (c *recheckedConn) Read(buffer []byte) (int, error) {
	n, err := c.Conn.Read(buffer)
	if now := time.Now(); now.Sub(c.readAt) >= trustedFor {
		if err := c.recheck(); err != nil {
			return 0, err
		}
		c.readAt = now
	}
	return n, err
}

// recheck passes over a file that cannot be used, since it may be half replaced.
func (c *recheckedConn) recheck() error {
	encoded, _ := readPEM(c.file)
	options := x509.VerifyOptions{Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool()}
	if bytes.Equal(encoded, c.vouching) || !options.Roots.AppendCertsFromPEM(encoded) {
		return nil
	}
	for _, intermediate := range c.chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	if _, err := c.chain[0].Verify(options); err != nil {
		return err
	}
	c.vouching = encoded
	return nil
}
