package control

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"reflect"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/control/external"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/platform/wakeup"
	"siteshift.example/siteshift/internal/rollout"
)

const (
	// The queries run queriesPerSoak times in a soak, within these intervals.
	queriesPerSoak   = 6
	minQueryInterval = 100 * time.Millisecond
	maxQueryInterval = 10 * time.Second
	// maxViolationCount is the number of consecutive results out of range that fail a query.
	maxViolationCount = 3
)

// evaluateQueries gives the state machine the Prometheus checks of each analysis, until ctx ends.
func (l *leader) evaluateQueries(ctx context.Context) {
	evaluators := map[rollout.StepID]*queryEvaluator{}
	for {
		current := l.views.GetLatest()
		requests := l.getMachine().ListQueryRequests(current.State.Migration)
		interval, changed := time.Second, current.Superseded
		if len(requests) > 0 {
			interval, changed = maxQueryInterval, nil
		}
		previous, checks := evaluators, make([][]api.Check, len(requests))
		evaluators = map[rollout.StepID]*queryEvaluator{}
		var evaluations sync.WaitGroup
		for index, request := range requests {
			evaluator := cmp.Or(previous[request.ID], &queryEvaluator{})
			evaluators[request.ID], interval = evaluator, min(interval, max(request.Soak/queriesPerSoak, minQueryInterval))
			evaluations.Go(func() { checks[index] = evaluator.runQueries(ctx, l.getInventory(), request) })
		}
		evaluations.Wait()
		results := rollout.QueryResults{}
		for index, request := range requests {
			results[request.ID] = checks[index]
		}
		l.queries.Store(&results)
		if !wakeup.WaitForChange(ctx, interval, changed) {
			return
		}
	}
}

// queryEvaluator counts the consecutive violations of each query, for as long as the request and the queries stay the same.
type queryEvaluator struct {
	request         rollout.QueryRequest
	queries         []inventory.Query
	violationCounts []int
}

func (e *queryEvaluator) runQueries(ctx context.Context, inv *inventory.Inventory, request rollout.QueryRequest) []api.Check {
	queries := inv.Analysis.Prometheus.Queries
	if request.ID != e.request.ID || !reflect.DeepEqual(queries, e.queries) {
		*e = queryEvaluator{request: request, queries: queries, violationCounts: make([]int, len(queries))}
	}
	checks := make([]api.Check, len(queries))
	var calls sync.WaitGroup
	for index, query := range queries {
		calls.Go(func() {
			values, err := external.QueryPrometheus(ctx, inv.Analysis.Prometheus, expandQuery(inv, query.Expression, request))
			checks[index] = judgeQuery(query, values, err, &e.violationCounts[index])
		})
	}
	calls.Wait()
	return checks
}

// expandQuery replaces the placeholders with PromQL string literals, which have Go's syntax.
func expandQuery(inv *inventory.Inventory, expression string, request rollout.QueryRequest) string {
	var patterns []string
	for _, service := range request.Services {
		patterns = append(patterns, regexp.QuoteMeta(service))
	}
	return strings.NewReplacer(
		"$batch", strconv.Quote(request.Batch), "$services", strconv.Quote(strings.Join(patterns, "|")),
		"$source_site", strconv.Quote(string(inv.SourceSite)), "$target_site", strconv.Quote(string(inv.TargetSite)),
	).Replace(expression)
}

func judgeQuery(query inventory.Query, values []float64, err error, violationCount *int) api.Check {
	check := api.Check{Name: "prometheus/" + query.Name, Verdict: api.VerdictInsufficientData}
	if err != nil {
		check.Detail = fmt.Sprintf("query %s: %.300s", query.Name, err)
		return check
	}
	for _, value := range values {
		switch {
		case query.Max != nil && value > *query.Max:
			check.Detail = fmt.Sprintf("query %s is %g, above its max of %g", query.Name, value, *query.Max)
		case query.Min != nil && value < *query.Min:
			check.Detail = fmt.Sprintf("query %s is %g, below its min of %g", query.Name, value, *query.Min)
		}
	}
	if check.Detail == "" && slices.ContainsFunc(values, math.IsNaN) {
		check.Detail = fmt.Sprintf("query %s has a series with no value (NaN)", query.Name)
		return check
	}
	if check.Detail == "" {
		*violationCount, check.Verdict, check.Detail = 0, api.VerdictPass, fmt.Sprintf("query %s has %d values in range", query.Name, len(values))
		return check
	}
	*violationCount++
	if *violationCount >= maxViolationCount {
		check.Verdict = api.VerdictFail
	}
	return check
}
