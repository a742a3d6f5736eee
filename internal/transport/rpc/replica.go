package rpc

import (
	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/domain/preflight"
)

// Procedures between the agents of one PostgreSQL resource.
var (
	// ReadProfile describes the called replica for the preflight checks.
	ReadProfile = NewUnary[api.ProfileRequest, preflight.Profile]("/siteshift.v1.Agent/ReadProfile", Agent)
	// WarmBuffers makes the called standby read blocks.
	WarmBuffers = NewUnary[api.WarmRequest, api.WarmResponse]("/siteshift.v1.Agent/WarmBuffers", Agent)
	// RunCheckpoint completes a checkpoint on the called replica.
	RunCheckpoint = NewUnary[api.CheckpointRequest, api.Empty]("/siteshift.v1.Agent/RunCheckpoint", Agent)
	// ReadPromotionCount tells whether the called replica's checkpoint is overdue.
	ReadPromotionCount = NewUnary[api.CheckpointRequest, api.PromotionCount]("/siteshift.v1.Agent/ReadPromotionCount", Agent)
	// PrepareSession makes the called standby open a server connection for a session of its primary.
	PrepareSession = NewUnary[api.SessionRequest, api.SessionResult]("/siteshift.v1.Agent/PrepareSession", Agent)
	// ReserveSessions makes the called standby take the advisory locks of the sessions of its drained primary.
	ReserveSessions = NewUnary[api.Reservations, api.Empty]("/siteshift.v1.Agent/ReserveSessions", Agent)
	// ExchangeArchivedPosition returns the higher of the caller's position and the called replica's.
	ExchangeArchivedPosition = NewUnary[api.ArchivedPosition, api.ArchivedPosition]("/siteshift.v1.Agent/ExchangeArchivedPosition", Agent)
	// ReadSavedPosition returns a position that covers every write which a primary with a lease has acknowledged.
	ReadSavedPosition = NewUnary[api.SavedPositionRequest, domain.Position]("/siteshift.v1.Agent/ReadSavedPosition", Agent)
	// StageUnloggedPages gives a standby the pages of unlogged relations, which its promotion installs.
	StageUnloggedPages = NewUnary[api.UnloggedPages, api.Empty]("/siteshift.v1.Agent/StageUnloggedPages", Agent)
	// ReadUnloggedInstallation returns which transfer of unlogged relations the called primary has installed.
	ReadUnloggedInstallation = NewUnary[api.UnloggedInstallationRequest, api.UnloggedInstallation]("/siteshift.v1.Agent/ReadUnloggedInstallation", Agent)
	// ReadPageDigests describes pages of the called replica's files.
	ReadPageDigests = NewUnary[api.PageRequest, api.PageDigests]("/siteshift.v1.Agent/ReadPageDigests", Agent)
	// ApplySlotOrder installs, advances and drops a standby's copies of the logical replication slots.
	ApplySlotOrder = NewUnary[api.SlotOrder, api.SlotReport]("/siteshift.v1.Agent/ApplySlotOrder", Agent)
	// ReadSlotOffers returns the called replica's copies of the logical replication slots.
	ReadSlotOffers = NewUnary[api.SlotOfferRequest, api.SlotOffers]("/siteshift.v1.Agent/ReadSlotOffers", Agent)
	// ReadSegmentChunk returns a part of a WAL segment, for a primary that must archive it and lacks it.
	ReadSegmentChunk = NewUnary[api.SegmentRequest, api.SegmentChunk]("/siteshift.v1.Agent/ReadSegmentChunk", Agent)
)
