package inventory

import (
	"cmp"
	"time"
)

const (
	// defaultMaxHold leaves 2 of the 5 seconds of a stall for the promotion or the undo.
	defaultMaxHold         = 3 * time.Second
	minMaxHold             = time.Second
	defaultExternalTimeout = 10 * time.Second
)

// External makes a TCP service an external resource: a stateful system that siteshift does not run, and that one site owns at
// a time. Every hook gets the site that the resource moves from and the one that it moves to, and may run more than once.
type External struct {
	// Check succeeds only if the first site takes writes, and the second replicates from it.
	Check Action `yaml:"check"`
	// Fence stops all writes at the first site, until Unfence or a later Promote.
	Fence Action `yaml:"fence"`
	// Confirm succeeds once the second site has every write.
	Confirm Action `yaml:"confirm"`
	Promote Action `yaml:"promote"`
	// Follow makes the first site replicate from the second, so that the resource can return.
	Follow  Action `yaml:"follow"`
	Unfence Action `yaml:"unfence"`
	// MaxHold is the time from the start of the hold within which Confirm must succeed. The default is 3 seconds.
	MaxHold time.Duration `yaml:"max_hold,omitempty"`
	// Timeout limits each call. The default is 10 seconds.
	Timeout time.Duration `yaml:"timeout,omitempty"`
}

// NamedAction is a hook of an External, with its key in the inventory.
type NamedAction struct {
	Name string
	Action
}

// ListActions returns every hook.
func (e *External) ListActions() []NamedAction {
	return []NamedAction{{"check", e.Check}, {"fence", e.Fence}, {"confirm", e.Confirm}, {"promote", e.Promote}, {"follow", e.Follow}, {"unfence", e.Unfence}}
}

// GetMaxHold returns MaxHold or its default.
func (e *External) GetMaxHold() time.Duration { return cmp.Or(e.MaxHold, defaultMaxHold) }

// GetTimeout returns Timeout or its default.
func (e *External) GetTimeout() time.Duration { return cmp.Or(e.Timeout, defaultExternalTimeout) }

// ListExternalResources returns the services with External.
func (inv *Inventory) ListExternalResources() (services []Service) {
	for index := range inv.Services {
		if inv.Services[index].External != nil {
			services = append(services, inv.Services[index])
		}
	}
	return services
}

func (v *validator) checkExternal(field string, service Service) {
	external := service.External
	if external == nil {
		return
	}
	field += ".external"
	if service.IsHTTP() || service.RunsAtBothSites || service.CloseStreams != "" {
		v.addProblem(field, "needs protocol tcp or tls_passthrough, and excludes runs_at_both_sites and close_streams")
	}
	for _, action := range external.ListActions() {
		v.checkAction(field+"."+action.Name, action.Action)
	}
	v.checkValue(field+".max_hold", external.MaxHold.String(), external.GetMaxHold() >= minMaxHold && external.MaxHold <= maxHookTimeout, "1s to 1h")
	v.checkValue(field+".timeout", external.Timeout.String(), external.Timeout >= 0 && external.Timeout <= maxHookTimeout, "a positive duration of at most 1h")
}
