package routing

import (
	"math/rand/v2"

	"github.com/cespare/xxhash/v2"
)

// Bucket is the percentile of a session, from 0 to BucketCount-1.
type Bucket int

const (
	// BucketCount is the number of buckets, so that a weight is a percentage.
	BucketCount = 100
	// NoBucket marks a call that belongs to no known session.
	NoBucket Bucket = -1
)

// HashSessionKey returns the bucket of a session. Proxies of all versions must agree on it.
func HashSessionKey(key string) Bucket { return Bucket(xxhash.Sum64String(key) % BucketCount) }

// DrawBucket returns a random bucket.
func DrawBucket() Bucket { return rand.N[Bucket](BucketCount) }
