package canary

import (
	"testing"

	"github.com/stretchr/testify/require"

	"siteshift.example/siteshift/api"
)

func TestShedCallsNeitherPassAnOverloadedTargetNorFailAHealthyOne(t *testing.T) {
	limits := Limits{ErrorRateIncrease: 0.01}
	for name, test := range map[string]struct {
		sourceShedCount, targetShedCount uint64
		expected                         api.Verdict
	}{
		"only the target sheds": {0, 200, api.VerdictFail},
		"both shed":             {200, 200, api.VerdictInsufficientData},
		"only the source sheds": {200, 0, api.VerdictPass},
		"a few calls":           {0, 5, api.VerdictPass},
	} {
		stratum := api.Stratum{Source: api.CallSample{CallCount: 1000}, Target: api.CallSample{CallCount: 1000}}
		stratum.Source.ShedCount = test.sourceShedCount
		for range test.targetShedCount {
			stratum.Target.RecordCall(api.OutcomeShed, 0)
		}
		strata := api.Strata{}
		strata.AddStratum(api.EntryStratum, stratum)
		require.Equal(t, test.expected, CompareShedding(strata, limits).Verdict, name)
		require.Equal(t, api.VerdictPass, CompareErrors(strata, limits).Verdict, name)
	}
}
