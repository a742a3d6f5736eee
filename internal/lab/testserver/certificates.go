package testserver

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
)

// Authority is a throwaway CA that writes PEM files, as an operator's own would.
type Authority struct {
	// CertificateFile holds the CA's certificate.
	CertificateFile string

	t           testing.TB
	directory   string
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
}

// Certificate is an issued certificate.
type Certificate struct {
	CertificateFile, KeyFile string
	SerialNumber             *big.Int
}

// NewAuthority creates a CA whose files any user can read.
func NewAuthority(t testing.TB) *Authority {
	directory, err := os.MkdirTemp("/tmp", "siteshift-certificates-")
	require.NoError(t, err)
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	require.NoError(t, os.Chmod(directory, 0o755))
	a := &Authority{t: t, directory: directory}
	a.CertificateFile = a.IssueFromTemplate(&x509.Certificate{
		Subject: pkix.Name{CommonName: "authority"}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
	}).CertificateFile
	return a
}

// IssueCertificate writes a certificate for commonName and the IP addresses or DNS names hosts, and its key. It
// replaces the files of an earlier one with that name.
func (a *Authority) IssueCertificate(commonName string, hosts ...string) Certificate {
	template := &x509.Certificate{Subject: pkix.Name{CommonName: commonName}}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	return a.IssueFromTemplate(template)
}

// IssueFromTemplate writes a certificate that is valid for a day, unless template has a NotAfter.
func (a *Authority) IssueFromTemplate(template *x509.Certificate) Certificate {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(a.t, err)
	if template.NotAfter.IsZero() {
		template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(24*time.Hour)
	}
	if template.IsCA {
		a.certificate, a.key = template, key
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, a.certificate, key.Public(), a.key)
	require.NoError(a.t, err)
	issued, err := x509.ParseCertificate(encoded)
	require.NoError(a.t, err)
	if template.IsCA {
		a.certificate = issued
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(a.t, err)
	name := template.Subject.CommonName
	return Certificate{a.writePEM(name+".crt", "CERTIFICATE", encoded), a.writePEM(name+".key", "PRIVATE KEY", encodedKey), issued.SerialNumber}
}

// RevokeCertificate returns the path of a revocation list that holds only certificate.
func (a *Authority) RevokeCertificate(certificate Certificate) string {
	encoded, err := x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
		Number: big.NewInt(1), NextUpdate: time.Now().Add(time.Hour),
		RevokedCertificateEntries: []x509.RevocationListEntry{{SerialNumber: certificate.SerialNumber, RevocationTime: time.Now()}},
	}, a.certificate, a.key)
	require.NoError(a.t, err)
	return a.writePEM("revoked.crl", "X509 CRL", encoded)
}

// EnableClientTLS gives the proxies' listeners of resource a certificate.
func (a *Authority) EnableClientTLS(inv *inventory.Inventory, resource *inventory.Resource) {
	var hosts []string
	for _, proxy := range inv.Proxies {
		host, _, _ := net.SplitHostPort(proxy.ResourceAddresses[resource.Name])
		hosts = append(hosts, host)
	}
	// pgJDBC 42.5 checks the common name if it has no DNS name to check.
	issued := a.IssueCertificate(hosts[0], hosts...)
	resource.ClientTLS = &inventory.ClientTLS{CertificateFile: issued.CertificateFile, KeyFile: issued.KeyFile}
}

func (a *Authority) writePEM(name, kind string, content []byte) string {
	path := filepath.Join(a.directory, name)
	require.NoError(a.t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: content}), 0o644))
	return path
}

// EnableTLS turns on the server's own TLS, with a certificate of authority, which also verifies clients.
func (p *Postgres) EnableTLS(t testing.TB, authority *Authority) {
	issued := authority.IssueCertificate("postgres-server", p.Host)
	require.NoError(t, os.Chmod(issued.KeyFile, 0o600))
	require.NoError(t, p.account.GrantOwnership(issued.KeyFile))
	settings := "ssl = on\nssl_cert_file = '" + issued.CertificateFile + "'\nssl_key_file = '" +
		issued.KeyFile + "'\nssl_ca_file = '" + authority.CertificateFile + "'\n"
	p.WriteConfiguration(t, "postgresql.auto.conf", settings)
}

// WriteConfiguration replaces a file of the data directory, and returns once the server has reloaded.
func (p *Postgres) WriteConfiguration(t testing.TB, name, content string) {
	require.NoError(t, os.WriteFile(filepath.Join(p.Directory, "data", name), []byte(content), 0o600))
	admin, err := pgx.Connect(t.Context(), p.SocketURL)
	require.NoError(t, err)
	defer admin.Close(t.Context())
	var loadedAt time.Time
	require.NoError(t, admin.QueryRow(t.Context(), "SELECT pg_conf_load_time() WHERE pg_reload_conf()").Scan(&loadedAt))
	require.Eventually(t, func() (isReloaded bool) {
		return admin.QueryRow(t.Context(), "SELECT pg_conf_load_time() > $1", loadedAt).Scan(&isReloaded) == nil && isReloaded
	}, startTimeout, pollInterval)
	// The postmaster signals its children first, and accepts no connection until it has read every file.
	probe, err := pgx.Connect(t.Context(), p.SocketURL)
	require.NoError(t, err)
	require.NoError(t, probe.Close(t.Context()))
}
