package api

// InstanceCount counts the instances of one service at one site.
type InstanceCount struct {
	Total int `json:"total"`
	// Healthy is the number of instances that passed their latest probe: the service's health check,
	// or else a TCP connection.
	Healthy int `json:"healthy"`
}
