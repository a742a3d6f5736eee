package servicetls_test

import (
	"bytes"
	"crypto/x509"
	"crypto/x509/pkix"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab/testserver"
	"siteshift.example/siteshift/internal/transport/servicetls"
)

func checkListener(files inventory.ClientTLS, skipsMissing bool) error {
	return servicetls.CheckFiles(&inventory.Inventory{Proxies: []inventory.Proxy{{Node: inventory.Node{Name: "edge"}, IngressTLS: &files}}}, skipsMissing)
}

func TestEachProblemOfAFileIsNamed(t *testing.T) {
	authority := testserver.NewAuthority(t)
	issueFiles := func(name string, template x509.Certificate) inventory.ClientTLS {
		template.Subject = pkix.Name{CommonName: name}
		issued := authority.IssueFromTemplate(&template)
		return inventory.ClientTLS{CertificateFile: issued.CertificateFile, KeyFile: issued.KeyFile}
	}
	valid, other := issueFiles("valid", x509.Certificate{}), issueFiles("other", x509.Certificate{})
	encryptedPath := filepath.Join(t.TempDir(), "encrypted.key")
	require.NoError(t, os.WriteFile(encryptedPath, []byte("-----BEGIN ENCRYPTED PRIVATE KEY-----\n"), 0o600))
	for expected, files := range map[string]inventory.ClientTLS{
		"expired at 2020-":                issueFiles("expired", x509.Certificate{NotAfter: time.Date(2020, 1, 1, 0, 0, 0, 0, time.UTC)}),
		"is not valid before":             issueFiles("future", x509.Certificate{NotBefore: time.Now().Add(time.Hour), NotAfter: time.Now().Add(2 * time.Hour)}),
		"extended key usage serverAuth":   issueFiles("client", x509.Certificate{ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}),
		"private key does not match":      {CertificateFile: valid.CertificateFile, KeyFile: other.KeyFile},
		"key_file is encrypted":           {CertificateFile: valid.CertificateFile, KeyFile: encryptedPath},
		"holds no PEM certificate":        {CertificateFile: valid.CertificateFile, KeyFile: valid.KeyFile, ClientCAFile: valid.KeyFile},
		"absent.crt: no such file or dir": {CertificateFile: "absent.crt", KeyFile: valid.KeyFile},
	} {
		err := checkListener(files, false)
		require.ErrorContains(t, err, `ingress_tls of proxy "edge"`)
		require.ErrorContains(t, err, files.CertificateFile)
		require.ErrorContains(t, err, expected)
		require.Equal(t, files.CertificateFile == "absent.crt", checkListener(files, true) == nil, expected)
	}
	service := inventory.Service{Name: "cart", ServiceRouting: inventory.ServiceRouting{TLS: &inventory.InstanceTLS{CAFile: valid.KeyFile}}}
	require.ErrorContains(t, servicetls.CheckFiles(&inventory.Inventory{Services: []inventory.Service{service}}, true), "ca_file holds no PEM certificate")
}

func TestAFileWithAByteOrderMarkAndCRLFIsAccepted(t *testing.T) {
	issued := testserver.NewAuthority(t).IssueCertificate("edge")
	for _, path := range []string{issued.CertificateFile, issued.KeyFile} {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, append([]byte("\uFEFF"), bytes.ReplaceAll(content, []byte("\n"), []byte("\r\n"))...), 0o600))
	}
	require.NoError(t, checkListener(inventory.ClientTLS{CertificateFile: issued.CertificateFile, KeyFile: issued.KeyFile}, false))
}
