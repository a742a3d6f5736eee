package inventory

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"time"
)

// Hook is work that accompanies a stage of a batch.
type Hook struct {
	Name  string `yaml:"name"`
	Stage string `yaml:"stage"`
	// Member limits the hook to the batch that has this member. The default is every batch.
	Member string `yaml:"member,omitempty"`
	Run    Action `yaml:"run"`
	// Undo runs when the batch falls below Stage. It is optional.
	Undo *Action `yaml:"undo,omitempty"`
	// Timeout limits each call of Run or Undo. The default is 1 minute.
	Timeout time.Duration `yaml:"timeout,omitempty"`
}

// Action is a command on the leading control node, or a webhook.
type Action struct {
	// Command is a program and its arguments. No shell reads it.
	Command []string `yaml:"command,omitempty"`
	URL     string   `yaml:"url,omitempty"`
	// TokenFile holds a bearer token for URL. It is optional.
	TokenFile string `yaml:"token_file,omitempty"`
}

// SiteFence makes sure that a lost site stays down, for example by cutting its power or its clients' routes.
type SiteFence struct {
	Action `yaml:",inline"`
	// Timeout limits the call. The default is 1 minute.
	Timeout time.Duration `yaml:"timeout,omitempty"`
}

// GetTimeout returns Timeout or its default.
func (f SiteFence) GetTimeout() time.Duration { return Hook{Timeout: f.Timeout}.GetTimeout() }

// Job is work without inbound traffic, such as a cron job or a queue consumer, that runs at one site.
type Job struct {
	Name string `yaml:"name"`
	// Follows is a member of the batch that the job moves with. The default is Name.
	Follows string `yaml:"follows,omitempty"`
	// Lease is the time that the job has to stop, and outlives the loss of its proxy or of its site's
	// control nodes by. The default is 5 s.
	Lease time.Duration `yaml:"lease,omitempty"`
}

const (
	maxHookCount   = 256
	maxJobCount    = 2000
	maxHookTimeout = time.Hour
	minJobLease    = time.Second
	maxJobLease    = 10 * time.Minute
)

// GetTimeout returns Timeout or its default.
func (h Hook) GetTimeout() time.Duration { return cmp.Or(h.Timeout, time.Minute) }

// GetLease returns Lease or its default.
func (j Job) GetLease() time.Duration { return cmp.Or(j.Lease, 5*time.Second) }

// GetMember returns the batch member that the job moves with.
func (j Job) GetMember() string { return cmp.Or(j.Follows, j.Name) }

// FindHook returns the hook called name.
func (inv *Inventory) FindHook(name string) (Hook, bool) {
	return findFirst(inv.Hooks, func(hook Hook) bool { return hook.Name == name })
}

// FindJob returns the job called name.
func (inv *Inventory) FindJob(name string) (Job, bool) {
	return findFirst(inv.Jobs, func(job Job) bool { return job.Name == name })
}

func (v *validator) checkHooks() {
	v.checkValue("hooks", strconv.Itoa(len(v.inv.Hooks)), len(v.inv.Hooks) <= maxHookCount, fmt.Sprintf("at most %d hooks", maxHookCount))
	if fence := v.inv.SiteFence; fence != nil {
		v.checkValue("site_fence.timeout", fence.Timeout.String(), fence.Timeout >= 0 && fence.Timeout <= maxHookTimeout, "a positive duration of at most 1h")
		v.checkAction("site_fence", fence.Action)
	}
	for index, hook := range v.inv.Hooks {
		field := fmt.Sprintf("hooks[%d]", index)
		v.checkName(field+".name", "hooks", hook.Name)
		v.checkValue(field+".stage", hook.Stage, slices.Contains(v.inv.ListHookStages(), hook.Stage), fmt.Sprintf("one of %v", v.inv.ListHookStages()))
		v.checkValue(field+".timeout", hook.Timeout.String(), hook.Timeout >= 0 && hook.Timeout <= maxHookTimeout, "a positive duration of at most 1h")
		v.checkAction(field+".run", hook.Run)
		if hook.Undo != nil {
			v.checkAction(field+".undo", *hook.Undo)
		}
	}
}

func (v *validator) checkAction(field string, action Action) {
	switch {
	case len(action.Command) == 0 && action.URL != "":
		v.checkEndpointURL(field, action.URL, action.TokenFile)
	case len(action.Command) == 0 || action.Command[0] == "" || action.URL != "" || action.TokenFile != "":
		v.addProblem(field, "needs either command, or url with an optional token_file")
	}
}

func (v *validator) checkJobs() {
	v.checkValue("jobs", strconv.Itoa(len(v.inv.Jobs)), len(v.inv.Jobs) <= maxJobCount, fmt.Sprintf("at most %d jobs", maxJobCount))
	for index, job := range v.inv.Jobs {
		field := fmt.Sprintf("jobs[%d]", index)
		v.checkName(field+".name", "jobs", job.Name)
		v.checkValue(field+".lease", job.Lease.String(), job.GetLease() >= minJobLease && job.GetLease() <= maxJobLease, "1s to 10m")
	}
}
