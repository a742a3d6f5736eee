package gate

import (
	"context"
	"fmt"

	"siteshift.example/siteshift/internal/platform/clock"
)

// maxNamedSessionCount limits the sessions that an error describes.
const maxNamedSessionCount = 10

// ReturnAllSessions repeats ReturnSessions until no session is left. Config.CheckAdmission must refuse new ones.
func (g *Gate) ReturnAllSessions(ctx context.Context) error {
	return g.nameBlockers(func() error {
		for len(g.listSessions()) > 0 && ctx.Err() == nil {
			g.ReturnSessions()
			_ = clock.Sleep(ctx, 10*gapPollInterval)
		}
		return g.awaitTransactions(ctx, g.listSessions)
	})
}

// AwaitCaptureReadiness does the work that would otherwise delay the first capture of a session. It delays no request.
func (g *Gate) AwaitCaptureReadiness(ctx context.Context) {
	g.prepareFirstCapture(ctx, g.listSessions())
}

// AwaitRestartGap is AwaitOpenTransactions and AwaitGap outside a handoff.
func (g *Gate) AwaitRestartGap(ctx context.Context) error {
	return g.nameBlockers(func() error {
		if err := g.AwaitOpenTransactions(ctx, ctx); err != nil {
			return err
		}
		return g.AwaitGap(ctx)
	})
}

// nameBlockers adds the sessions that wait has waited for in vain to its error.
func (g *Gate) nameBlockers(wait func() error) error {
	g.BeginHandoff(true)
	err := wait()
	reports := g.EndHandoff(false)
	if err == nil {
		return nil
	}
	for _, report := range reports[:min(len(reports), maxNamedSessionCount)] {
		err = fmt.Errorf("%w\n  %s: %s", err, report.DescribeSession(), report.Reason)
	}
	return err
}
