package tlsserver

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"io"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/test/loopback"
)

// issueCertificate returns a root if issuer is nil.
func issueCertificate(t *testing.T, issuer *tls.Certificate, commonNames ...string) *tls.Certificate {
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template := &x509.Certificate{
		NotAfter: time.Now().Add(time.Hour), IsCA: true, BasicConstraintsValid: true,
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign | x509.KeyUsageDigitalSignature,
	}
	var subject pkix.RDNSequence
	for _, name := range commonNames {
		subject = append(subject, pkix.Name{CommonName: name}.ToRDNSequence()...)
	}
	template.RawSubject, err = asn1.Marshal(subject)
	require.NoError(t, err)
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: private}
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, public, issuer.PrivateKey)
	require.NoError(t, err)
	leaf, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	return &tls.Certificate{Certificate: append([][]byte{encoded}, issuer.Certificate...), PrivateKey: private, Leaf: leaf}
}

func encodeList(t *testing.T, issuer *tls.Certificate, remaining time.Duration, entries ...x509.RevocationListEntry) []byte {
	template := &x509.RevocationList{Number: big.NewInt(1), ThisUpdate: time.Now().Add(-2 * time.Hour), NextUpdate: time.Now().Add(remaining)}
	template.RevokedCertificateEntries = entries
	encoded, err := x509.CreateRevocationList(rand.Reader, template, issuer.Leaf, issuer.PrivateKey.(ed25519.PrivateKey))
	require.NoError(t, err)
	return pem.EncodeToMemory(&pem.Block{Type: "X509 CRL", Bytes: encoded})
}

// acceptCertificate returns the common name under which a server that trusts root admits client, or its error.
func acceptCertificate(t *testing.T, root, client *tls.Certificate, lists []byte) string {
	writeFile := func(content []byte) string {
		path := filepath.Join(t.TempDir(), "file.pem")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		return path
	}
	key, err := x509.MarshalPKCS8PrivateKey(root.PrivateKey)
	require.NoError(t, err)
	rootFile := writeFile(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Leaf.Raw}))
	config, err := LoadConfig(inventory.ClientTLS{
		CertificateFile: rootFile, KeyFile: writeFile(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})), ClientCAFile: rootFile, CRLFile: writeFile(lists),
	})
	require.NoError(t, err)
	listener, err := loopback.Listen()
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer dialed.Close()
	go func() {
		_, _ = io.Copy(io.Discard, tls.Client(dialed, &tls.Config{InsecureSkipVerify: true, Certificates: []tls.Certificate{*client}}))
	}()
	socket, err := listener.Accept()
	require.NoError(t, err)
	defer socket.Close()
	accepted, err := Accept(socket, config)
	if err != nil {
		return err.Error()
	}
	return accepted.Client.CommonName
}

func TestCertificatesThatPostgresRefusesAreNotAdmitted(t *testing.T) {
	root := issueCertificate(t, nil, "root")
	intermediate := issueCertificate(t, root, "intermediate")
	regular, indirect, current := issueCertificate(t, root, "app"), issueCertificate(t, intermediate, "app"), encodeList(t, root, time.Hour)
	const refusal = "no current revocation list"
	assert.Equal(t, "app", acceptCertificate(t, root, regular, current))
	assert.Equal(t, "app", acceptCertificate(t, root, indirect, slices.Concat(current, encodeList(t, intermediate, time.Hour))))
	assert.Equal(t, "contractor", acceptCertificate(t, root, issueCertificate(t, root, "contractor", "app"), current))
	assert.Contains(t, acceptCertificate(t, root, indirect, current), refusal)
	assert.Contains(t, acceptCertificate(t, root, regular, encodeList(t, root, -time.Hour)), refusal)
	assert.Contains(t, acceptCertificate(t, root, regular, encodeList(t, issueCertificate(t, nil, "root"), time.Hour)), refusal)
}

func TestAListRevokesNoCertificateOfAnotherAuthorityWithTheSameName(t *testing.T) {
	root, successor := issueCertificate(t, nil, "root"), issueCertificate(t, nil, "root")
	client := issueCertificate(t, root, "app")
	entry := x509.RevocationListEntry{SerialNumber: client.Leaf.SerialNumber, RevocationTime: time.Now()}
	assert.Equal(t, "app", acceptCertificate(t, root, client, slices.Concat(encodeList(t, root, time.Hour), encodeList(t, successor, time.Hour, entry))))
	assert.Contains(t, acceptCertificate(t, root, client, encodeList(t, root, time.Hour, entry)), "is revoked")
}
