package canary

import (
	"maps"
	"slices"

	"siteshift.example/siteshift/api"
)

// CompareShedding judges the calls that proxies have shed, which no other check counts. It fails if the target site sheds
// significantly more than the source site. Otherwise it blocks while the target sheds more than the tolerated error rate,
// since the calls that it admits then say too little.
func CompareShedding(strata api.Strata, limits Limits) api.Check {
	check := api.Check{Name: "shedding", Verdict: api.VerdictPass, Detail: "the target site is not overloaded"}
	countShed := func(sample api.CallSample) proportion {
		return proportion{float64(sample.ShedCount), float64(sample.ShedCount + sample.CallCount)}
	}
	for _, name := range slices.Sorted(maps.Keys(strata)) {
		stratum := strata[name]
		shares := outcomeShares{"shed calls", countShed(api.AddSamples(stratum.Target, stratum.WarmUp)), countShed(stratum.Source)}
		switch {
		case shares.target.eventCount < minErrorCount || shares.target.getRate() <= limits.ErrorRateIncrease:
		case shares.getIncrease() > limits.ErrorRateIncrease && (shares.source.trialCount == 0 || isSignificant(shares.target, shares.source, len(strata))):
			return api.Check{Name: check.Name, Verdict: api.VerdictFail, Detail: name + " is overloaded: " + shares.String()}
		default:
			check.Verdict, check.Detail = api.VerdictInsufficientData, name+" is overloaded: "+shares.String()
		}
	}
	return check
}
