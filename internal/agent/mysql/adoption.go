package mysql

import (
	"context"
	"errors"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/engine"
	"siteshift.example/siteshift/internal/domain"
)

// errRunningServer answers each part of engine.Adopter that takes over a running server. journal/mysql-engine.md has their design.
var errRunningServer = errors.New("the agent cannot take over a running MySQL; stop it, and adopt its data")

// Inspect implements engine.Adopter.
func (e *Engine) Inspect(context.Context, *api.Inspection) (inspection api.Inspection) {
	var problem error
	switch {
	case engine.HasProcessIn(e.Replica.DataDirectory, processName):
		inspection.Server, problem = api.ServerUnknown, errRunningServer
	case e.IsEmpty():
		inspection.Server, problem = api.ServerEmpty, e.checkForeignFiles()
	default:
		inspection.Server = api.ServerStopped
	}
	if problem != nil {
		inspection.Problems = []string{problem.Error()}
	}
	return inspection
}

// DescribeOriginal implements engine.Adopter.
func (*Engine) DescribeOriginal(context.Context, []string) (*engine.OriginalServer, error) {
	return nil, errRunningServer
}

// ReattachStandby implements engine.Adopter. Each run of the agent restarts its server.
func (*Engine) ReattachStandby(context.Context) bool { return false }

// SuspendPrimary implements engine.Adopter.
func (*Engine) SuspendPrimary(context.Context) error { return errRunningServer }

// ResumePrimary implements engine.Adopter. Its failure causes a failover.
func (*Engine) ResumePrimary(context.Context, engine.ProcessID) error { return errRunningServer }

// AttachPrimary implements engine.Adopter.
func (*Engine) AttachPrimary(context.Context) error { return errRunningServer }

// EnableQuorum implements engine.Adopter.
func (*Engine) EnableQuorum(context.Context) error { return errRunningServer }

// AssumeEpoch implements engine.Adopter. It follows only AttachPrimary and ResumePrimary.
func (*Engine) AssumeEpoch(domain.Epoch) {}

// EnforceSettings implements engine.Adopter. No promise depends on a setting that can change, and the agent holds the only listener.
func (*Engine) EnforceSettings(context.Context, bool) error { return nil }

// Release implements engine.Adopter. It fails the plan of a detach, so that nothing changes.
func (*Engine) Release(context.Context, engine.ReleaseOrder) (string, error) {
	return "", errors.New("a MySQL cannot be detached yet")
}
