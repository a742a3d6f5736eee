package control

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/inventory"
	"siteshift.example/siteshift/internal/rollout"
)

const (
	queryTimeout = 5 * time.Second
	// The queries run queriesPerSoak times in a soak, within these intervals.
	queriesPerSoak   = 6
	minQueryInterval = 100 * time.Millisecond
	maxQueryInterval = 10 * time.Second
	// maxViolationCount is the number of consecutive results out of range that fail a query.
	maxViolationCount = 3
)

// evaluateQueries gives the state machine the Prometheus checks of each analysis, until ctx ends.
func (l *leader) evaluateQueries(ctx context.Context) {
	var violationCounts []int
	for {
		current := l.views.latest.Load()
		request, found := l.machine.GetQueryRequest(current.state.Migration)
		interval, changed := time.Second, current.superseded
		if found {
			queries := l.inv.Analysis.Prometheus.Queries
			if request.ID != l.queries.Load().ID {
				violationCounts = make([]int, len(queries))
			}
			checks := make([]api.Check, len(queries))
			var calls sync.WaitGroup
			for index, query := range queries {
				calls.Go(func() {
					values, err := queryPrometheus(ctx, l.inv.Analysis.Prometheus, expandQuery(l.inv, query.Expression, request))
					checks[index] = judgeQuery(query, values, err, &violationCounts[index])
				})
			}
			calls.Wait()
			l.queries.Store(&rollout.QueryResult{ID: request.ID, Checks: checks})
			interval, changed = min(max(request.Soak/queriesPerSoak, minQueryInterval), maxQueryInterval), nil
		}
		if !waitForChange(ctx, interval, changed) {
			return
		}
	}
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
	if check.Detail == "" {
		*violationCount, check.Verdict, check.Detail = 0, api.VerdictPass, fmt.Sprintf("query %s has %d values in range", query.Name, len(values))
	} else if *violationCount++; *violationCount >= maxViolationCount {
		check.Verdict = api.VerdictFail
	}
	return check
}

// queryPrometheus returns the values of an instant query. It returns an error if none is a number.
func queryPrometheus(ctx context.Context, server inventory.Prometheus, expression string) (values []float64, err error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	address, err := url.JoinPath(server.URL, "api/v1/query")
	if err != nil {
		return nil, err
	}
	header := http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}
	body, err := postRequest(ctx, address, server.TokenFile, header, []byte(url.Values{"query": {expression}}.Encode()))
	var response struct {
		Error string
		Data  struct {
			ResultType string
			Result     json.RawMessage
		}
	}
	if decodeError := json.Unmarshal(body, &response); err != nil || decodeError != nil {
		if response.Error != "" {
			return nil, fmt.Errorf("%w: %s", err, response.Error)
		}
		return nil, cmp.Or(err, decodeError)
	}
	// A sample is a timestamp and a number in a string.
	series := make([]struct{ Value [2]any }, 1)
	switch response.Data.ResultType {
	case "vector":
		err = json.Unmarshal(response.Data.Result, &series)
	case "scalar":
		err = json.Unmarshal(response.Data.Result, &series[0].Value)
	default:
		return nil, fmt.Errorf("the result has type %q, expected an instant vector or a scalar", response.Data.ResultType)
	}
	for _, sample := range series {
		if value, err := strconv.ParseFloat(fmt.Sprint(sample.Value[1]), 64); err == nil && !math.IsNaN(value) {
			values = append(values, value)
		}
	}
	if err == nil && len(values) == 0 {
		err = errors.New("the result has no value")
	}
	return values, err
}
