package demo

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/lab"
	"siteshift.example/siteshift/internal/lab/estate"
	"siteshift.example/siteshift/internal/lab/load"
)

const (
	fullWeight domain.Weight = 100
	// A state is sampled for about this many checkouts, within the two durations.
	demoCheckoutCount, routingCheckoutCount = 15, 800
	minStateDuration, maxStateDuration      = 3 * time.Second, 30 * time.Second
)

var stageWeights = []domain.Weight{5, 20, fullWeight}

// Options configures a scenario. Only Load is required.
type Options struct {
	// Directory is the lab's directory. The default is a temporary one, kept only after a failure.
	Directory string
	// Executable is the siteshift binary. The default is the running executable.
	Executable string
	Load       load.Options
	// EditInventory is as in lab.Options.
	EditInventory func(*inventory.Inventory)
	// StateDuration is the time for which each state is sampled. The default depends on the scenario.
	StateDuration  time.Duration
	ReportProgress func(format string, values ...any)
	// extraCheckoutRate is the number of checkouts a second that are added while a state is sampled.
	extraCheckoutRate    int
	measuresStandingCost bool
}

// applyDefaults validates o, and defaults StateDuration to the time that checkoutCount checkouts take.
func (o *Options) applyDefaults(checkoutCount int) error {
	if err := o.Load.Validate(); err != nil {
		return err
	}
	if o.StateDuration < 0 {
		return fmt.Errorf("state duration is %s, expected a positive duration", o.StateDuration)
	}
	samplingDuration := time.Duration(checkoutCount) * 100 * time.Second / time.Duration(load.CheckoutPercent*o.Load.Rate)
	o.StateDuration = cmp.Or(o.StateDuration, min(max(samplingDuration, minStateDuration), maxStateDuration))
	if o.ReportProgress == nil {
		o.ReportProgress = func(string, ...any) {}
	}
	return nil
}

// addInventoryEdit makes edit run before the caller's EditInventory.
func (o *Options) addInventoryEdit(edit func(*inventory.Inventory)) {
	callerEdit := o.EditInventory
	o.EditInventory = func(inv *inventory.Inventory) {
		edit(inv)
		if callerEdit != nil {
			callerEdit(inv)
		}
	}
}

// RunDemo takes each batch through every stage with analysis. Once the checkout batch has taken
// writes at ridge, it rolls that batch back and moves it again. The error is non-nil after any
// violation. The report is non-nil if the checker ran.
func RunDemo(ctx context.Context, options Options) (*Report, error) {
	if err := options.applyDefaults(demoCheckoutCount); err != nil {
		return nil, err
	}
	options.addInventoryEdit(func(inv *inventory.Inventory) { inv.Analysis = lab.BuildAnalysis(options.Load.Rate) })
	report, err := runScenario(ctx, options, false, func(ctx context.Context, r *runner) error {
		hasRolledBack := false
		for _, batch := range r.batches {
			if err := r.moveBatch(ctx, batch); err != nil {
				return err
			}
			if !slices.Contains(batch.Resources, estate.OrdersDatabase) {
				continue
			}
			if err := r.changeWeight(ctx, api.CommandRollback, batch, 0); err != nil {
				return err
			}
			if err := r.sampleState(ctx, batch.Name+" rolled back"); err != nil {
				return err
			}
			if err := r.moveBatch(ctx, batch); err != nil {
				return err
			}
			hasRolledBack = true
		}
		if !hasRolledBack {
			return fmt.Errorf("no batch of the plan holds %s", estate.OrdersDatabase)
		}
		return nil
	})
	if report != nil {
		report.dropUnboundedPercentiles()
	}
	return report, err
}
