package api

import "time"

// RedisVersionsRequest is the request of ReadRedisVersions.
type RedisVersionsRequest struct {
	Resource string `json:"resource"`
}

// RedisVersions holds the versions of a replica's running server and of the executable for its next start. An
// unknown version is empty.
type RedisVersions struct {
	Server     string `json:"server,omitempty"`
	Executable string `json:"executable,omitempty"`
	// Time is the wall clock by which the server expires keys.
	Time time.Time `json:"time,omitzero"`
}
