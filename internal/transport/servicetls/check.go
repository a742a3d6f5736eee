package servicetls

import (
	"errors"
	"fmt"
	"io/fs"

	"siteshift.example/siteshift/internal/inventory"
)

const maxReportedProblemCount = 20

// CheckFiles returns the problems of the files that inv names for listeners and instances. With skipsMissing, it ignores a set
// of files of which one is absent or may not be read, as is usual on another host than the proxy's.
func CheckFiles(inv *inventory.Inventory, skipsMissing bool) error {
	var problems []error
	isChecked := map[fileSet]bool{}
	checkSet := func(field string, files fileSet) {
		if isChecked[files] {
			return
		}
		isChecked[files] = true
		material, err := files.readFiles()
		if err == nil {
			_, err = files.buildConfig(material)
		}
		if isMissing := errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission); err != nil && (!isMissing || !skipsMissing) {
			problems = append(problems, fmt.Errorf("%s: %w", field, err))
		}
	}
	for _, proxy := range inv.Proxies {
		if proxy.IngressTLS != nil {
			checkSet(fmt.Sprintf("ingress_tls of proxy %q", proxy.Name), listServerFiles(*proxy.IngressTLS))
		}
		if proxy.EgressTLS != nil {
			checkSet(fmt.Sprintf("egress_tls of proxy %q", proxy.Name), listServerFiles(*proxy.EgressTLS))
		}
	}
	for _, service := range inv.Services {
		if service.TLS != nil {
			checkSet(fmt.Sprintf("tls of service %q", service.Name), listClientFiles(*service.TLS))
		}
	}
	return errors.Join(problems[:min(len(problems), maxReportedProblemCount)]...)
}
