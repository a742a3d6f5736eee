// Package tlsserver accepts TLS from the clients of a database or a cache, and verifies their certificates as PostgreSQL does.
package tlsserver

import (
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"strings"
	"time"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/protocol/gatewire"
)

const handshakeTimeout = 10 * time.Second

// Material holds the contents of PEM files. An optional file that is not configured is nil.
type Material struct {
	Certificate, Key                   []byte
	ClientAuthorities, RevocationLists []byte
}

// LoadConfig is BuildConfig for the contents of files.
func LoadConfig(files inventory.ClientTLS) (*tls.Config, error) {
	material, err := ReadMaterial(files)
	if err != nil {
		return nil, err
	}
	config, err := material.BuildConfig()
	if err != nil {
		return nil, fmt.Errorf("certificate_file %s with key_file %s: %w", files.CertificateFile, files.KeyFile, err)
	}
	return config, nil
}

// ReadMaterial returns the contents of files.
func ReadMaterial(files inventory.ClientTLS) (_ Material, err error) {
	readFile := func(key, path string) []byte {
		if path == "" {
			return nil
		}
		content, readErr := os.ReadFile(path)
		if readErr != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", key, readErr))
		}
		return content
	}
	material := Material{
		Certificate: readFile("certificate_file", files.CertificateFile), Key: readFile("key_file", files.KeyFile),
		ClientAuthorities: readFile("client_ca_file", files.ClientCAFile), RevocationLists: readFile("crl_file", files.CRLFile),
	}
	return material, err
}

// BuildConfig returns a configuration that verifies a client's certificate if there are both that and ClientAuthorities.
func (m Material) BuildConfig() (*tls.Config, error) {
	certificate, err := tls.X509KeyPair(m.Certificate, m.Key)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{Certificates: []tls.Certificate{certificate}, SessionTicketsDisabled: true}
	if m.ClientAuthorities == nil {
		return config, nil
	}
	config.ClientAuth, config.ClientCAs = tls.VerifyClientCertIfGiven, x509.NewCertPool()
	if !config.ClientCAs.AppendCertsFromPEM(m.ClientAuthorities) {
		return nil, errors.New("the CA file holds no PEM certificate")
	}
	if m.RevocationLists != nil {
		config.VerifyConnection, err = buildRevocationCheck(m.RevocationLists)
	}
	return config, err
}

// Connection is a client's connection after its handshake.
type Connection struct {
	*tls.Conn
	// Client has every field but the address.
	Client gatewire.Client
	// Guard may be set before the first read or write.
	Guard *RevocationGuard
}

func (c *Connection) Read(buffer []byte) (int, error) { return c.Guard.ReadChecked(c.Conn, buffer) }

func (c *Connection) Write(data []byte) (int, error) { return c.Guard.WriteChecked(c.Conn, data) }

// Accept performs the handshake.
func Accept(client net.Conn, config *tls.Config) (*Connection, error) {
	connection := tls.Server(client, config)
	defer time.AfterFunc(handshakeTimeout, func() { _ = client.Close() }).Stop()
	if err := connection.Handshake(); err != nil {
		return nil, err
	}
	description := gatewire.Client{IsTLS: true, ChannelBinding: computeChannelBinding(config.Certificates[0].Leaf)}
	if chains := connection.ConnectionState().VerifiedChains; len(chains) > 0 {
		description.HasCertificate, description.CommonName = true, getFirstCommonName(chains[0][0].Subject)
	}
	return &Connection{Conn: connection, Client: description}, nil
}

// getFirstCommonName returns the one that PostgreSQL compares with the user. subject.CommonName is the last.
func getFirstCommonName(subject pkix.Name) string {
	for _, attribute := range subject.Names {
		if attribute.Type.Equal(asn1.ObjectIdentifier{2, 5, 4, 3}) {
			name, _ := attribute.Value.(string)
			return name
		}
	}
	return ""
}

func buildRevocationCheck(content []byte) (_ func(tls.ConnectionState) error, err error) {
	var lists []*x509.RevocationList
	for block, rest := pem.Decode(content); block != nil && err == nil; block, rest = pem.Decode(rest) {
		var list *x509.RevocationList
		list, err = x509.ParseRevocationList(block.Bytes)
		lists = append(lists, list)
	}
	if err != nil || len(lists) == 0 {
		return nil, errors.Join(errors.New("crl_file must hold PEM revocation lists"), err)
	}
	return func(state tls.ConnectionState) error {
		for _, chain := range state.VerifiedChains {
			if err := checkRevocation(chain, lists, time.Now()); err != nil {
				slog.Info("refused a client certificate", "reason", err)
				return err
			}
		}
		return nil
	}, nil
}

// computeChannelBinding hashes the certificate with its signature's hash, and at least SHA-256.
func computeChannelBinding(certificate *x509.Certificate) []byte {
	algorithm := crypto.SHA256
	switch name := certificate.SignatureAlgorithm.String(); {
	case certificate.SignatureAlgorithm == x509.PureEd25519:
		return nil
	case strings.Contains(name, "SHA384"):
		algorithm = crypto.SHA384
	case strings.Contains(name, "SHA512"):
		algorithm = crypto.SHA512
	}
	hash := algorithm.New()
	hash.Write(certificate.Raw)
	return hash.Sum(nil)
}
