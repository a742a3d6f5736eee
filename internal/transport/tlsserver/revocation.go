package tlsserver

import (
	"crypto/x509"
	"fmt"
	"slices"
	"time"
)

// checkRevocation requires, as PostgreSQL does, a current list from the issuer of every certificate in chain. The root issues itself.
func checkRevocation(chain []*x509.Certificate, lists []*x509.RevocationList, now time.Time) error {
	for index, certificate := range chain {
		issuer, hasCurrentList := chain[min(index+1, len(chain)-1)], false
		isListed := func(entry x509.RevocationListEntry) bool {
			return entry.SerialNumber.Cmp(certificate.SerialNumber) == 0
		}
		for _, list := range lists {
			if !slices.Equal(list.RawIssuer, certificate.RawIssuer) {
				continue
			}
			if slices.ContainsFunc(list.RevokedCertificateEntries, isListed) {
				return fmt.Errorf("certificate %s is revoked", certificate.SerialNumber)
			}
			isCurrent := !now.Before(list.ThisUpdate) && (list.NextUpdate.IsZero() || now.Before(list.NextUpdate))
			hasCurrentList = hasCurrentList || isCurrent && list.CheckSignatureFrom(issuer) == nil
		}
		if !hasCurrentList {
			return fmt.Errorf("crl_file has no current revocation list signed by %q", certificate.Issuer)
		}
	}
	return nil
}
