package inventory

import "path/filepath"

// ClientTLS names the PEM files with which proxies accept TLS from a resource's clients. A relative
// path starts at the inventory's directory.
type ClientTLS struct {
	CertificateFile string `yaml:"certificate_file"`
	KeyFile         string `yaml:"key_file"`
	// ClientCAFile verifies client certificates. A Redis then requires one, and a PostgreSQL does where
	// its pg_hba.conf says so.
	ClientCAFile string `yaml:"client_ca_file,omitempty"`
	// CRLFile lists the revoked client certificates.
	CRLFile string `yaml:"crl_file,omitempty"`
}

func (c *ClientTLS) resolvePaths(directory string) {
	if c == nil {
		return
	}
	for _, path := range []*string{&c.CertificateFile, &c.KeyFile, &c.ClientCAFile, &c.CRLFile} {
		if *path != "" && !filepath.IsAbs(*path) {
			*path = filepath.Join(directory, *path)
		}
	}
}

func (v *validator) checkClientTLS(field string, files *ClientTLS) {
	switch {
	case files == nil:
	case files.CertificateFile == "" || files.KeyFile == "":
		v.addProblem(field, "needs certificate_file and key_file")
	case files.CRLFile != "" && files.ClientCAFile == "":
		v.addProblem(field+".crl_file", "needs client_ca_file")
	}
}
