package servicetls

import (
	"crypto/sha256"
	"crypto/tls"
	"fmt"
	"strings"
)

// describeCaller returns the fields of the verified client certificate, such as "Hash=9f…;Subject=CN=cart,O=Shop;DNS=cart.internal", or "".
func describeCaller(state tls.ConnectionState) string {
	if len(state.VerifiedChains) == 0 {
		return ""
	}
	certificate := state.VerifiedChains[0][0]
	description := fmt.Appendf(nil, "Hash=%x", sha256.Sum256(certificate.Raw))
	description = appendCallerField(description, "Subject", certificate.Subject.String())
	for _, uri := range certificate.URIs {
		description = appendCallerField(description, "URI", uri.String())
	}
	for _, name := range certificate.DNSNames {
		description = appendCallerField(description, "DNS", name)
	}
	return string(description)
}

// appendCallerField percent-encodes what could end the field or the header, so that splitting at ";" is safe.
func appendCallerField(description []byte, key, value string) []byte {
	description = fmt.Appendf(description, ";%s=", key)
	for _, character := range []byte(value) {
		if character < ' ' || character > '~' || strings.IndexByte(";%", character) >= 0 {
			description = fmt.Appendf(description, "%%%02X", character)
		} else {
			description = append(description, character)
		}
	}
	return description
}
