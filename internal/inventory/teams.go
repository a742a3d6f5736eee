package inventory

import (
	"fmt"
	"maps"
	"slices"
	"strconv"

	"siteshift.example/siteshift/internal/identity"
)

const maxTeamCount = 256

// Team holds the people and the webhook of an entry of Planning.Owners.
type Team struct {
	Name string `yaml:"name"`
	// Operators are the names of the credentials that may move the team's batches, although their role is only team or on-call.
	Operators []string `yaml:"operators,omitempty"`
	// Webhook receives the steps, the rollbacks and the failovers of what the team owns.
	Webhook Webhook `yaml:"webhook,omitempty"`
}

// Webhook is an HTTP endpoint that receives POST requests. The zero value is none.
type Webhook struct {
	URL string `yaml:"url,omitempty"`
	// URLFile holds the URL instead, if that is a secret.
	URLFile string `yaml:"url_file,omitempty"`
	// TokenFile holds a bearer token. It is optional.
	TokenFile string `yaml:"token_file,omitempty"`
}

// FindTeam returns the team called name.
func (inv *Inventory) FindTeam(name string) (Team, bool) {
	return findFirst(inv.Teams, func(team Team) bool { return team.Name == name })
}

// OwnerIndex finds the teams that own services, resources and other members of a plan.
type OwnerIndex struct {
	resourceOf map[string]string
	teamsOf    map[string][]string
}

// IndexOwners indexes Planning.Owners. A team that owns one graph node of a resource owns the resource, which moves as a whole.
func (inv *Inventory) IndexOwners() OwnerIndex {
	index := OwnerIndex{inv.IndexResources(), map[string][]string{}}
	for team, members := range inv.Planning.Owners {
		for _, member := range members {
			index.teamsOf[index.resolveName(member)] = append(index.teamsOf[index.resolveName(member)], team)
		}
	}
	return index
}

func (i OwnerIndex) resolveName(member string) string {
	if resource, found := i.resourceOf[member]; found {
		return resource
	}
	return member
}

// HasMember reports whether members holds name, or another name of the same resource.
func (i OwnerIndex) HasMember(members []string, name string) bool {
	return slices.ContainsFunc(members, func(member string) bool { return i.resolveName(member) == i.resolveName(name) })
}

// ListOwners returns the sorted names of the teams that own one of members.
func (i OwnerIndex) ListOwners(members ...string) (teams []string) {
	for _, member := range members {
		teams = append(teams, i.teamsOf[i.resolveName(member)]...)
	}
	slices.Sort(teams)
	return slices.Compact(teams)
}

// ListUnknownOwnedMembers describes each member of Planning.Owners that is neither in the inventory nor among planMembers.
// Without Teams, no permission depends on those names.
func (inv *Inventory) ListUnknownOwnedMembers(planMembers []string) (problems []string) {
	if len(inv.Teams) == 0 {
		return nil
	}
	isKnown := map[string]bool{}
	for _, name := range slices.Concat(planMembers, inv.Planning.Pinned, slices.Collect(maps.Keys(inv.IndexResources()))) {
		isKnown[name] = true
	}
	for _, service := range inv.Services {
		isKnown[service.Name] = true
	}
	for _, job := range inv.Jobs {
		isKnown[job.Name] = true
	}
	for _, team := range slices.Sorted(maps.Keys(inv.Planning.Owners)) {
		for _, member := range inv.Planning.Owners[team] {
			if !isKnown[member] {
				problems = append(problems, fmt.Sprintf("planning.owners.%s lists %q, which is no service, resource, job or member of the plan", team, member))
			}
		}
	}
	return problems
}

func (v *validator) checkTeams() {
	owners := v.inv.Planning.Owners
	v.checkValue("teams", strconv.Itoa(len(v.inv.Teams)), len(v.inv.Teams) <= maxTeamCount, fmt.Sprintf("at most %d teams", maxTeamCount))
	for index, team := range v.inv.Teams {
		field := fmt.Sprintf("teams[%d]", index)
		v.checkName(field+".name", "teams", team.Name)
		if _, isOwner := owners[team.Name]; !isOwner {
			v.addProblem(field+".name", "is %q, expected a key of planning.owners: %v", team.Name, slices.Sorted(maps.Keys(owners)))
		}
		for operatorIndex, name := range team.Operators {
			if err := identity.CheckName(name); err != nil {
				v.addProblem(fmt.Sprintf("%s.operators[%d]", field, operatorIndex), "%v", err)
			}
		}
		v.checkWebhook(field+".webhook", team.Webhook)
	}
	v.checkWebhook("security.audit_webhook", v.inv.Security.AuditWebhook)
}

func (v *validator) checkWebhook(field string, webhook Webhook) {
	switch {
	case webhook == Webhook{}:
	case (webhook.URL == "") == (webhook.URLFile == ""):
		v.addProblem(field, "needs either url or url_file")
	case webhook.URL != "":
		v.checkEndpointURL(field, webhook.URL, webhook.TokenFile)
	default:
		v.checkDirectory(field+".url_file", webhook.URLFile)
	}
}
