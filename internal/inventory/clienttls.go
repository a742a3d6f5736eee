package inventory

import "path/filepath"

// ClientTLS names the PEM files with which proxies accept TLS from the clients of a listener. A relative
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

func (inv *Inventory) resolveTLSPaths(directory string) {
	for index, resource := range inv.Resources {
		inv.Resources[index].ClientTLS = resource.ClientTLS.resolvePaths(directory)
		inv.Resources[index].PatroniAPI = resource.PatroniAPI.resolvePaths(directory)
	}
	for index, proxy := range inv.Proxies {
		inv.Proxies[index].IngressTLS, inv.Proxies[index].EgressTLS = proxy.IngressTLS.resolvePaths(directory), proxy.EgressTLS.resolvePaths(directory)
	}
	for index, service := range inv.Services {
		inv.Services[index].TLS = service.TLS.resolvePaths(directory)
	}
}

// resolvePaths returns a copy, since other versions of the inventory may share t. t may be nil.
func (t *ClientTLS) resolvePaths(directory string) *ClientTLS {
	if t == nil {
		return nil
	}
	files := *t
	resolveRelativePaths(directory, &files.CertificateFile, &files.KeyFile, &files.ClientCAFile, &files.CRLFile)
	return &files
}

func resolveRelativePaths(directory string, paths ...*string) {
	for _, path := range paths {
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
