package slots

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"siteshift.example/siteshift/api"
	"siteshift.example/siteshift/internal/agent/postgres/pgdata"
	"siteshift.example/siteshift/internal/domain"
	"siteshift.example/siteshift/internal/platform/files"
)

// A rewind or a copy removes a replica's slots, and an election must promote the longest log, with or without them.
// So a replica takes the copies that it lacks from the others before its promotion.

// ReadMissingIncarnations returns the incarnation of each slot that the catalog of this standby records, and of which it has no copy
// although no order has dropped it. The copy of an earlier slot of that name does not count.
func (s *Server) ReadMissingIncarnations(ctx context.Context) (map[string]string, error) {
	rows, _ := s.Pool.Query(ctx, "SELECT substr(roname, length($1) + 1) FROM ("+liveOriginsQuery+") AS origins WHERE starts_with(roname, $1)", originPrefix)
	origins, err := pgx.CollectRows(rows, pgx.RowTo[string])
	marked, markerErr := s.readMarkers()
	incarnations := map[string]string{}
	for _, origin := range origins {
		_, isDropped := s.droppedOrigins.Load(originPrefix + origin)
		name, incarnation, _ := strings.Cut(origin, " ")
		if isOutdated := marked[name] != "" && marked[name] != incarnation; !isDropped && (isOutdated || !files.IsPresent(s.getSlotPath(name))) {
			incarnations[name] = incarnation
		}
	}
	return incarnations, errors.Join(err, markerErr)
}

// ReadOffers returns the replicated slots that are not in excludedNames. It needs no running server.
func (s *Server) ReadOffers(excludedNames []string) (offers []api.SlotOffer, err error) {
	incarnations, markerErr := s.readMarkers()
	log, err := s.OpenLog()
	if err := errors.Join(markerErr, err); err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(incarnations)) {
		// Without an incarnation, DropUnrecordedSlots could not tell whether the original still exists.
		if slices.Contains(excludedNames, name) || incarnations[name] == "" || incarnations[name] == abandonedIncarnation || !namePattern.MatchString(name) {
			continue
		}
		if _, restartLSN, err := s.readState(name); err == nil && restartLSN == 0 { // It is a placeholder, or the server has invalidated it.
			continue
		}
		slot, readErr := s.readFiles(name)
		confirmedLSN, parseErr := pgdata.ParseSlotConfirmedLSN(slot.State)
		timeline, ancestors, err := pgdata.ReadNewestHistory(log.Directory)
		if err := errors.Join(readErr, parseErr, err); err != nil {
			return nil, fmt.Errorf("slot %s: %w", name, err)
		}
		slot.Incarnation = incarnations[name]
		offers = append(offers, api.SlotOffer{Files: slot, Confirmed: ancestors.FindPosition(timeline, confirmedLSN)})
	}
	return offers, nil
}

// IsOfferInLog reports whether the log that ends at logEnd contains the offer's confirmed position. A deposed primary's
// slot can be confirmed in WAL that was not saved, and would then skip the commits that have replaced it.
func IsOfferInLog(offer api.SlotOffer, logEnd domain.Position, ancestors pgdata.History) bool {
	return offer.Confirmed.LSN <= logEnd.LSN && ancestors.FindPosition(logEnd.Timeline, offer.Confirmed.LSN) == offer.Confirmed
}

// InstallOffer needs a stopped server that has at most maxSlotCount slots. It replaces an outdated copy. It downloads the WAL that the slot needs until
// that fails or ctx ends, and leaves the rest to the primary's rounds. Until then the consumer gets an error.
func (s *Server) InstallOffer(ctx context.Context, offer api.SlotOffer, maxSlotCount int, host Host) error {
	names, err := s.ListNames()
	names = slices.DeleteFunc(names, func(name string) bool { return name == offer.Files.Name })
	switch {
	case err != nil:
		return err
	case !namePattern.MatchString(offer.Files.Name):
		return fmt.Errorf("the name does not match %s", namePattern)
	case len(names) >= maxSlotCount:
		return fmt.Errorf("max_replication_slots is %d, expected at least %d", maxSlotCount, len(names)+1)
	}
	if s.IsReplicated(offer.Files.Name) {
		if err := s.removeSlotFiles(offer.Files.Name); err != nil {
			return err
		}
	}
	s.fetching.Lock()
	defer s.fetching.Unlock()
	for {
		segments, err := s.listMissingSegments(offer.Files)
		if err != nil {
			return err
		}
		if len(segments) == 0 {
			return s.installFiles(offer.Files)
		}
		if err := s.fetchSegments(ctx, segments, host); err != nil {
			slog.Warn("a logical replication slot gets the rest of its WAL after the promotion", "slot", offer.Files.Name, "error", err)
			return s.installFiles(offer.Files)
		}
	}
}
