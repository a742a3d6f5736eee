package httpproxy

import (
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"siteshift.example/siteshift/internal/proxy/httpmessage"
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
	criticalKey   = baggagePrefix + "critical"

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
	// isCritical is set on a call of a critical operation and on the calls that it causes.
	isCritical bool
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
			case key == criticalKey:
				parsed.isCritical = true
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

// hasCriticalMember spares most calls of a peer the parsing.
func hasCriticalMember(header http.Header) bool {
	return strings.Contains(header.Get(baggageHeader), criticalKey) && parseBaggage(header).isCritical
}

// plainBaggageBytes marks the bytes that are neither decoded nor encoded.
var plainBaggageBytes = httpmessage.NewByteSet("-_.~")

func encodeBaggageText(text string) string {
	if plainBaggageBytes.CountPrefix(text) == len(text) {
		return text
	}
	return url.PathEscape(text)
}

func decodeBaggageText(text string) string {
	if plainBaggageBytes.CountPrefix(text) == len(text) {
		return text
	}
	if strings.Contains(text, "%") {
		if decoded, err := url.PathUnescape(text); err == nil {
			text = decoded
		}
	}
	return strings.TrimSpace(text)
}

// writeHeader replaces the baggage in header. Foreign members that exceed the limits are dropped.
func (b baggage) writeHeader(header http.Header) {
	line, memberCount := make([]byte, 0, 256), 0
	addMember := func(start, end string) {
		line, memberCount = append(append(append(line, start...), end...), ','), memberCount+1
	}
	if b.bucket != routing.NoBucket {
		addMember(bucketKey+"=", strconv.Itoa(int(b.bucket)))
	}
	if b.trialRank > 0 {
		addMember(trialKey+"=", strconv.Itoa(int(b.trialRank)))
	}
	if b.isMirror {
		addMember(mirrorKey+"=", "true")
	}
	if b.isCritical {
		addMember(criticalKey+"=", "true")
	}
	if b.batch != "" {
		addMember(batchKey+"=", encodeBaggageText(b.batch))
	}
	if b.resource != "" {
		addMember(resourceKey+"=", encodeBaggageText(b.resource))
	}
	addMember(serviceKey+"=", encodeBaggageText(b.service))
	for _, member := range b.foreignMembers {
		if len(line)+len(member) <= maxBaggageSize && memberCount < maxBaggageMemberCount {
			addMember(member, "")
		}
	}
	header[baggageHeader] = append(header[baggageHeader][:0], string(line[:len(line)-len(",")]))
}
