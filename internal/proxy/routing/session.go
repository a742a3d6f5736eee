package routing

import "github.com/cespare/xxhash/v2"

// Bucket is the percentile of a session, from 0 to BucketCount-1.
type Bucket int

// TrialRank orders the sessions of bucket 0, from 1 to BucketCount. It is 0 for every other session.
type TrialRank int

const (
	// BucketCount is the number of buckets, so that a weight is a percentage.
	BucketCount = 100
	// NoBucket marks a call that belongs to no known session.
	NoBucket Bucket = -1
)

// HashSessionKey returns the bucket of a session. Proxies of all versions must agree on it.
func HashSessionKey(key string) Bucket { return Bucket(xxhash.Sum64String(key) % BucketCount) }

// ComputeTrialRank returns the rank of a session. Each rank holds 0.01% of all sessions.
func ComputeTrialRank(key string) TrialRank {
	if hash := xxhash.Sum64String(key); hash%BucketCount == 0 {
		return TrialRank(hash/BucketCount%BucketCount) + 1
	}
	return 0
}

func (r TrialRank) isWithin(limit TrialRank) bool { return r > 0 && r <= limit }
