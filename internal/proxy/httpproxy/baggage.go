package httpproxy

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"siteshift.example/siteshift/internal/proxy/routing"
)

const (
	baggageHeader = "Baggage"
	baggagePrefix = "siteshift."
	bucketKey     = baggagePrefix + "bucket"
	batchKey      = baggagePrefix + "batch"
	serviceKey    = baggagePrefix + "service"
	resourceKey   = baggagePrefix + "resource"
	trialKey      = baggagePrefix + "trial"
	mirrorKey     = baggagePrefix + "mirror"

	// W3C Baggage lets a propagator drop whatever exceeds these limits, and some then drop all of it.
	maxBaggageSize        = 8192
	maxBaggageMemberCount = 64
)

// baggage is a request's W3C baggage.
type baggage struct {
	bucket    routing.Bucket
	trialRank routing.TrialRank
	batch     string
	// service received the request, and is therefore the caller of those that it causes.
	service string
	// resource is what the nearest pinned call among the request's callers is pinned to.
	resource string
	// isMirror is set on a mirror and on the calls that it causes.
	isMirror bool
	// foreignMembers are the members that do not belong to siteshift, verbatim.
	foreignMembers []string
}

func parseBaggage(header http.Header) baggage {
	parsed := baggage{bucket: routing.NoBucket}
	for _, line := range header[baggageHeader] {
		for member := range strings.SplitSeq(line, ",") {
			key, value, isPair := strings.Cut(member, "=")
			if !isPair {
				continue
			}
			// Some propagators decode keys, so an encoded key must not pass as a foreign one.
			key = strings.ToLower(decodeBaggageText(key))
			value, _, _ = strings.Cut(value, ";")
			switch {
			case key == bucketKey:
				if bucket, err := strconv.Atoi(decodeBaggageText(value)); err == nil && bucket >= 0 && bucket < routing.BucketCount {
					parsed.bucket = routing.Bucket(bucket)
				}
			case key == trialKey:
				rank, _ := strconv.Atoi(decodeBaggageText(value))
				parsed.trialRank = routing.TrialRank(rank)
			case key == mirrorKey:
				parsed.isMirror = true
			case key == batchKey:
				parsed.batch = decodeBaggageText(value)
			case key == serviceKey:
				parsed.service = decodeBaggageText(value)
			case key == resourceKey:
				parsed.resource = decodeBaggageText(value)
			case !strings.HasPrefix(key, baggagePrefix):
				parsed.foreignMembers = append(parsed.foreignMembers, strings.TrimSpace(member))
			}
		}
	}
	return parsed
}

func (b *baggage) setSession(key string) {
	b.bucket, b.trialRank = routing.HashSessionKey(key), routing.ComputeTrialRank(key)
}

func decodeBaggageText(text string) string {
	if decoded, err := url.PathUnescape(text); err == nil {
		text = decoded
	}
	return strings.TrimSpace(text)
}

// writeHeader replaces the baggage in header. Foreign members that exceed the limits are dropped.
func (b baggage) writeHeader(header http.Header) {
	var members []string
	if b.bucket != routing.NoBucket {
		members = append(members, bucketKey+"="+strconv.Itoa(int(b.bucket)))
	}
	if b.trialRank > 0 {
		members = append(members, trialKey+"="+strconv.Itoa(int(b.trialRank)))
	}
	if b.isMirror {
		members = append(members, mirrorKey+"=true")
	}
	if b.batch != "" {
		members = append(members, batchKey+"="+url.PathEscape(b.batch))
	}
	if b.resource != "" {
		members = append(members, resourceKey+"="+url.PathEscape(b.resource))
	}
	members = append(members, serviceKey+"="+url.PathEscape(b.service))
	size := len(strings.Join(members, ","))
	for _, member := range b.foreignMembers {
		if nextSize := size + len(",") + len(member); nextSize <= maxBaggageSize && len(members) < maxBaggageMemberCount {
			members, size = append(members, member), nextSize
		}
	}
	header.Set(baggageHeader, strings.Join(members, ","))
}
