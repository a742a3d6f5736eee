package lab

import (
	"fmt"

	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/lab/load"
)

// GetLoadTarget returns the addresses at which the load generator reaches the sample estate.
func (l *Lab) GetLoadTarget() (load.Target, error) {
	if l.state.Size != SizeSmall {
		return load.Target{}, fmt.Errorf("the lab in %s has size %s, but only size %s runs the sample estate", l.directory, l.state.Size, SizeSmall)
	}
	if !l.state.IsReady {
		return load.Target{}, fmt.Errorf("the lab in %s is not up: run `siteshift lab up` first", l.directory)
	}
	target := load.Target{IngressURLs: map[domain.Site]string{}, DatabaseURLs: map[string]map[domain.Site]string{}}
	for _, site := range sites {
		target.IngressURLs[site] = l.getFirstProxy(site).IngressURL
	}
	for _, database := range estate.ListDatabases() {
		target.DatabaseURLs[database.Name] = map[domain.Site]string{North: l.GetURL(database.Name, North), Ridge: l.GetURL(database.Name, Ridge)}
	}
	return target, nil
}
