package inventory

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

func TestInvalidAnalysisHooksAndJobsNameTheirField(t *testing.T) {
	for document, expected := range map[string]string{
		`analysis: {soak: -1s}`:                                                           "analysis.soak",
		`analysis: {max_error_rate_increase: 5}`:                                          "a fraction below 1",
		`analysis: {required_instances: {cart: 2}}`:                                       "a service of the inventory",
		`analysis: {prometheus: {queries: [{name: a, expression: up, min: 1}]}}`:          "analysis.prometheus.url",
		`analysis: {prometheus: {url: "http://p", queries: [{name: a, expression: up}]}}`: "needs min, max",
		`hooks: [{name: a, stage: before_50, run: {command: [x]}}]`:                       `hooks[0].stage: is "before_50"`,
		`hooks: [{name: a, stage: before_5, run: {command: [x], url: "http://h"}}]`:       "hooks[0].run: needs either",
		`hooks: [{name: a, stage: before_5, run: {command: [x]}, undo: {url: h}}]`:        "hooks[0].undo.url",
		`jobs: [{name: a}, {name: A}]`:                                                    "jobs[1].name",
		`jobs: [{name: a, lease: 10ms}]`:                                                  "jobs[0].lease",
	} {
		v := &validator{inv: &Inventory{}, claims: map[claim]string{}}
		require.NoError(t, yaml.Unmarshal([]byte(document), v.inv))
		v.checkAnalysis()
		v.checkHooks()
		v.checkJobs()
		require.Len(t, v.problems, 1, document)
		require.ErrorContains(t, errors.Join(v.problems...), expected)
	}
}
