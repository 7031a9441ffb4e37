package tessera

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
)

// certificates holds the last contents of a folder that fitted together. It is nil without TLS.
type certificates struct {
	folder string
	config atomic.Pointer[tls.Config]
}

func loadCertificates(folder string) (*certificates, error) {
	if folder == "" {
		return nil, nil
	}
	c := &certificates{folder: folder}
	return c, c.reload()
}

func (c *certificates) credentials() credentials.TransportCredentials {
	if c == nil {
		return insecure.NewCredentials()
	}
	// The files may be half replaced, and then the old ones stay in use.
	_ = c.reload()
	return credentials.NewTLS(c.config.Load())
}

func (c *certificates) reload() error {
	own, err := tls.LoadX509KeyPair(filepath.Join(c.folder, "tls.crt"), filepath.Join(c.folder, "tls.key"))
	if err != nil {
		return err
	}
	encoded, err := os.ReadFile(filepath.Join(c.folder, "ca.crt"))
	if err != nil {
		return err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(encoded) {
		return errors.New("ca.crt holds no certificate")
	}
	c.config.Store(&tls.Config{
		Certificates:     []tls.Certificate{own},
		RootCAs:          authorities,
		MinVersion:       tls.VersionTLS13,
		VerifyConnection: requireNode,
	})
	return nil
}

// requireNode comes on top of the usual checks, since a company's authority certifies other servers too.
func requireNode(state tls.ConnectionState) error {
	if !slices.Contains(state.PeerCertificates[0].Subject.OrganizationalUnit, "node") {
		return errors.New("its certificate is not a node's")
	}
	return nil
}
