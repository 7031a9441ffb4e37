package tessera

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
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
	// The server must have one of these.
	roles  []string
	config atomic.Pointer[tls.Config]
}

func loadCertificates(folder string, roles ...string) (*certificates, error) {
	if folder == "" {
		return nil, nil
	}
	c := &certificates{folder: folder, roles: roles}
	if err := c.reload(); err != nil {
		return nil, invalid("the certificates in %s cannot be used: %v", folder, err)
	}
	return c, nil
}

func (c *certificates) credentials() credentials.TransportCredentials {
	if c == nil {
		return insecure.NewCredentials()
	}
	// The files may be half replaced, and then the old ones stay in use.
	_ = c.reload()
	return rechecked{credentials.NewTLS(c.config.Load()), filepath.Join(c.folder, "ca.crt")}
}

func (c *certificates) reload() error {
	chain, err := readPEM(filepath.Join(c.folder, "tls.crt"))
	if err != nil {
		return err
	}
	key, err := readPEM(filepath.Join(c.folder, "tls.key"))
	if err != nil {
		return err
	}
	own, err := tls.X509KeyPair(ownFirst(chain), key)
	if err != nil {
		return err
	}
	encoded, err := readPEM(filepath.Join(c.folder, "ca.crt"))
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
		VerifyConnection: c.requireRole,
	})
	return nil
}

// ownFirst puts the holder's certificate before its authorities', since some of those hand it out last.
func ownFirst(chain []byte) []byte {
	var own, authorities []byte
	for block, rest := pem.Decode(chain); block != nil; block, rest = pem.Decode(rest) {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil && certificate.IsCA {
			authorities = append(authorities, pem.EncodeToMemory(block)...)
		} else {
			own = append(own, pem.EncodeToMemory(block)...)
		}
	}
	return append(own, authorities...)
}

// readPEM leaves out byte-order marks. A bundle has one for each file that was joined.
func readPEM(file string) ([]byte, error) {
	encoded, err := os.ReadFile(file)
	return bytes.ReplaceAll(encoded, []byte("\ufeff"), nil), err
}

// requireRole comes on top of the usual checks, since a company's authority certifies other servers too.
func (c *certificates) requireRole(state tls.ConnectionState) error {
	isWanted := func(unit string) bool { return slices.Contains(c.roles, unit) }
	if !slices.ContainsFunc(state.PeerCertificates[0].Subject.OrganizationalUnit, isWanted) {
		return errors.New("its certificate is not a " + c.roles[0] + "'s")
	}
	return nil
}
