package engine

import (
	"context"
	"net"
)

// CopyPart names one of the two connections of a copy.
type CopyPart string

// The parts of a copy.
const (
	CopyFiles CopyPart = "files"
	CopyWAL   CopyPart = "wal"
)

// CopySource is an engine whose replicas are created by copying its files.
type CopySource interface {
	// ServeCopy serves one part of a copy. Only CopyFiles uses monitor.
	ServeCopy(ctx context.Context, connection net.Conn, downstream *Downstream, part CopyPart, monitor CopyMonitor) error
}

// CopyOrder describes a copy that a receiver has asked for.
type CopyOrder struct {
	Reason                  string
	IsResumed               bool
	CopiedBytes, TotalBytes uint64
}

// CopyMonitor schedules one copy and follows its progress.
type CopyMonitor interface {
	// WaitForAdmission returns once the copy may run.
	WaitForAdmission(ctx context.Context, order CopyOrder) error
	// ReportProgress counts uncompressed bytes that were read.
	ReportProgress(byteCount int)
}
