package inventory

import (
	"cmp"
	"fmt"
	"path/filepath"
	"strings"
)

// InstanceTLS makes proxies connect to the instances of a service with TLS. A relative path starts at the inventory's directory.
type InstanceTLS struct {
	// CAFile verifies the instances. The default is the host's trust store.
	CAFile string `yaml:"ca_file,omitempty"`
	// ServerName is sent as SNI, and must be in the instances' certificates. The default is the first of HostNames, or else the service's name.
	ServerName string `yaml:"server_name,omitempty"`
	// CertificateFile and KeyFile are the proxy's client certificate. They are optional.
	CertificateFile string `yaml:"certificate_file,omitempty"`
	KeyFile         string `yaml:"key_file,omitempty"`
	// InsecureSkipVerify admits instances with self-signed certificates. It is off because any host on the path could then
	// read the calls. Use it only until they have proper ones; see journal/service-tls.md.
	InsecureSkipVerify bool `yaml:"insecure_skip_verify,omitempty"`
}

// GetInstanceTLS returns TLS with its defaults, or nil.
func (s Service) GetInstanceTLS() *InstanceTLS {
	if s.TLS == nil {
		return nil
	}
	settings := *s.TLS
	settings.ServerName = cmp.Or(settings.ServerName, cmp.Or(s.HostNames...), s.Name)
	return &settings
}

// resolvePaths returns a copy, since other versions of the inventory may share t. t may be nil.
func (t *InstanceTLS) resolvePaths(directory string) *InstanceTLS {
	if t == nil {
		return nil
	}
	files := *t
	resolveRelativePaths(directory, &files.CAFile, &files.CertificateFile, &files.KeyFile)
	return &files
}

// DecodeChanges returns an inventory of only the added and changed entries, with the TLS files of the inventory at path.
func (u *Update) DecodeChanges(path string) (*Inventory, error) {
	inv, err := u.Decode()
	if err == nil {
		inv.resolveTLSPaths(filepath.Dir(path))
	}
	return inv, err
}

func (v *validator) checkServiceTLS() {
	for index, proxy := range v.inv.Proxies {
		field := fmt.Sprintf("proxies[%d]", index)
		v.checkClientTLS(field+".ingress_tls", proxy.IngressTLS)
		v.checkClientTLS(field+".egress_tls", proxy.EgressTLS)
		if proxy.IngressTLS != nil && proxy.IngressAddress == "" {
			v.addProblem(field+".ingress_tls", "needs ingress_address")
		}
	}
	for index, service := range v.inv.Services {
		field := fmt.Sprintf("services[%d]", index)
		for nameIndex, name := range service.HostNames {
			nameField := fmt.Sprintf("%s.host_names[%d]", field, nameIndex)
			isValid := hostNamePattern.MatchString(name) && !strings.HasSuffix(name, ".")
			if v.checkValue(nameField, name, isValid, "a host name without a port, a wildcard or a final dot") && !strings.EqualFold(name, service.Name) {
				v.checkUnique(nameField, "graph nodes", name)
			}
		}
		switch settings := service.TLS; {
		case settings == nil:
		case (settings.CertificateFile == "") != (settings.KeyFile == ""):
			v.addProblem(field+".tls", "needs both certificate_file and key_file, or neither")
		case settings.InsecureSkipVerify && settings.CAFile != "":
			v.addProblem(field+".tls.ca_file", "has no effect with insecure_skip_verify")
		case settings.ServerName != "":
			v.checkValue(field+".tls.server_name", settings.ServerName, hostNamePattern.MatchString(settings.ServerName), "a host name without a port")
		}
	}
}
