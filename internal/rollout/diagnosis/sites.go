package diagnosis

import (
	"fmt"
	"slices"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
)

func (d diagnoser) diagnoseNodes(site api.SiteStatus) {
	if !site.IsReporting {
		return
	}
	addDownNodes := func(noun string, names []string) {
		if len(names) > 0 {
			title := fmt.Sprintf("%s down or unreachable at %s", formatSubject(noun, names), site.Name)
			d.addProblem(api.Problem{Kind: api.ProblemNodeDown, Site: site.Name, Nodes: names, Title: title, NextAction: "start " + joinNames(names)})
		}
	}
	if site.ProxyCount > 0 && len(site.DownProxies) == site.ProxyCount {
		d.addProblem(api.Problem{
			Kind: api.ProblemProxiesDown, Site: site.Name, Nodes: site.DownProxies, Title: fmt.Sprintf("every proxy is down or unreachable at %s", site.Name),
			Detail: "without a proxy, every call and query at that site fails", NextAction: "start " + joinNames(site.DownProxies),
		})
	} else {
		addDownNodes("proxy", site.DownProxies)
	}
	if names := site.UnsavedProxies; len(names) > 0 {
		d.addProblem(api.Problem{
			Kind: api.ProblemDiskFull, Site: site.Name, Nodes: names, Title: fmt.Sprintf("%s unable to save the routing at %s", formatSubject("proxy", names), site.Name),
			Detail: "calls are served, but a restart could undo a rollback", NextAction: "free or repair the disk of the state directory of " + joinNames(names),
		})
	}
	addDownNodes("agent", site.DownAgents)
	addDownNodes("control node", site.DownControls)
}

func (d diagnoser) diagnoseServices(site api.SiteStatus) {
	for _, kind := range []api.ProblemKind{api.ProblemServiceDown, api.ProblemServiceDegraded} {
		problem, label := api.Problem{Kind: kind, Site: site.Name}, "degraded"
		if kind == api.ProblemServiceDown {
			label = "down"
		}
		for _, service := range site.UnhealthyServices {
			if isDown := service.IsRouted && service.Healthy == 0; isDown == (kind == api.ProblemServiceDown) {
				problem.Services = append(problem.Services, service.Name)
				problem.Batches = append(problem.Batches, service.Batch)
			}
		}
		if len(problem.Services) == 0 {
			continue
		}
		slices.Sort(problem.Batches)
		problem.Batches = slices.Compact(problem.Batches)
		if problem.Batches[0] == "" {
			problem.Batches = nil // Any batch may call a service that is in none.
		}
		problem.Title = fmt.Sprintf("%s %s at %s", formatSubject("service", problem.Services), label, site.Name)
		problem.Detail = joinOmittedNames(problem.Services)
		problem.NextAction = fmt.Sprintf("start the unhealthy instances; see `siteshift instance list %s`", problem.Services[0])
		d.addProblem(problem)
	}
}

// diagnoseLink gives the advice of the runbook: roll back the batches whose data is still at the source site, and no other.
func (d diagnoser) diagnoseLink() {
	if d.ConfirmationAction != "" {
		d.addProblem(api.Problem{
			Kind: api.ProblemStateUnverified, Title: "the weights are unconfirmed, and jobs wait",
			Detail: "no intact store has verified the restored one; the proxies keep their weights", NextAction: d.ConfirmationAction,
		})
	}
	if !d.isLinkDown() {
		if d.Blocker != "" && !d.IsFinalized {
			d.addProblem(api.Problem{
				Kind: api.ProblemStateUnverified, Title: "no site can write the migration state", Detail: d.Blocker,
				NextAction: "start every control node of both sites",
			})
		}
		return
	}
	problem := api.Problem{
		Kind: api.ProblemLinkDown, Title: "the sites cannot reach each other", Detail: "calls and queries that cross the link fail", NextAction: "restore the link",
	}
	for _, site := range d.Sites {
		if !site.IsReporting {
			problem.Nodes = site.DownControls
			problem.Detail = fmt.Sprintf("the state of %s is unknown; control nodes that are down or cut off: %s", site.Name, joinNames(site.DownControls))
			problem.NextAction = fmt.Sprintf("restore the link, or start every control node of %s", site.Name)
		}
	}
	if takeover := d.Takeover; takeover != nil {
		problem.Title, problem.Detail = fmt.Sprintf("site %s has been taken over", takeover.LostSite), "no resource has a copy at a second site"
		problem.NextAction = "once it is back, " + describeRejoin(takeover.LostSite)
		d.addProblem(problem)
		return
	}
	var shifting, hazardous []string
	for _, batch := range d.Batches {
		if batch.RollbackHazard != "" {
			hazardous = append(hazardous, batch.Name)
		} else if batch.Weight > 0 && batch.Weight < fullWeight {
			shifting = append(shifting, formatRollback(batch.Name))
		}
	}
	if len(shifting) > 0 {
		problem.NextAction += "; meanwhile run " + joinNames(shifting)
	}
	if len(hazardous) > 0 {
		problem.NextAction += "; do not roll back " + joinNames(hazardous)
	}
	d.addProblem(problem)
}

func describeRejoin(lostSite domain.Site) string {
	return fmt.Sprintf("reconcile with `siteshift site open %[1]s`, and run `siteshift site rejoin %[1]s`", lostSite)
}
