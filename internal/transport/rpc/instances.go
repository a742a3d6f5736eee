package rpc

import (
	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/identity"
	"siteshift.example/siteshift/internal/inventory"
)

// Procedures that manage the service instances of the called control node's own site.
var (
	// RegisterInstance adds an instance until its TTL ends. Repeating the call renews it.
	RegisterInstance = NewUnary[api.Registration, api.Empty]("/siteshift.v1.Instances/Register", identity.RoleRegistrar, Operator)
	// DeregisterInstance removes a registered instance, if there is one. It ignores the TTL.
	DeregisterInstance = NewUnary[api.Registration, api.Empty]("/siteshift.v1.Instances/Deregister", identity.RoleRegistrar, Operator)
	// ListInstances returns the instances that the site's proxies receive.
	ListInstances = NewUnary[api.Empty, api.InstanceList]("/siteshift.v1.Instances/List", Viewer)
	// ReloadInstances makes one node read the services' instances and DNS names from its inventory again.
	ReloadInstances = NewUnary[api.Empty, api.ReloadResult]("/siteshift.v1.Instances/Reload", Operator)
	// CheckKubernetesAccess fails unless the called node can watch the EndpointSlices of a cluster.
	CheckKubernetesAccess = NewUnary[inventory.KubernetesCluster, api.Empty]("/siteshift.v1.Instances/CheckKubernetesAccess", Admin)
)
