package store

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"math/big"
	"time"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/link"
)

const peerServerName = "store.siteshift.invalid"

// peerCredentials authenticate and encrypt all traffic on the peer addresses of one site.
type peerCredentials struct {
	config *tls.Config
	// etcd reads the certificate and the key only from files.
	certificatePEM, keyPEM []byte
}

// derivePeerCredentials derives the one self-signed certificate that every control node of site
// presents and trusts. It never expires, so that a wrong clock cannot stop the store.
func derivePeerCredentials(secret link.Secret, site domain.Site) (peerCredentials, error) {
	seed, err := hkdf.Key(sha256.New, []byte(secret), nil, "site store peers of "+string(site), ed25519.SeedSize)
	if err != nil {
		return peerCredentials{}, err
	}
	key := ed25519.NewKeyFromSeed(seed)
	template := &x509.Certificate{
		SerialNumber: big.NewInt(1),
		Subject:      pkix.Name{CommonName: peerServerName},
		DNSNames:     []string{peerServerName},
		NotBefore:    time.Unix(0, 0),
		NotAfter:     time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
		KeyUsage:     x509.KeyUsageDigitalSignature | x509.KeyUsageCertSign,
		IsCA:         true, BasicConstraintsValid: true,
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return peerCredentials{}, err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return peerCredentials{}, err
	}
	certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})
	keyPEM := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})
	pair, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return peerCredentials{}, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(pair.Leaf)
	return peerCredentials{certificatePEM: certificatePEM, keyPEM: keyPEM, config: &tls.Config{
		MinVersion:   tls.VersionTLS13,
		ServerName:   peerServerName,
		Certificates: []tls.Certificate{pair},
		RootCAs:      roots,
		ClientCAs:    roots,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}}, nil
}
