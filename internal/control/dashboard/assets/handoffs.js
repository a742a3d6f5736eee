// The phase timelines of handoffs.

import { renderEmpty, renderFeedNotice, renderListCard, renderName, renderSite, renderState } from './components.js';
import { createElement as h } from './dom.js';
import { formatDateTime, formatDuration, formatIdentifier } from './format.js';
import { sumValues } from './model.js';

/** The phases in which writes are held. */
const heldPhases = ['hold', 'seal', 'confirm', 'release', 'verdict', 'promote', 'revoke', 'reopen'];
const isHeld = ({ phase }) => heldPhases.includes(phase);
const sumDurations = (phases) => sumValues(phases, ({ duration }) => duration);

export const listHandoffs = (audit) => (audit.value?.entries ?? []).filter((entry) => entry.handoff && entry.handoff.outcome !== 'ready');

export function renderHandoffList({ model, route, audit }) {
  return [renderFeedNotice(audit, 'The list of handoffs'), renderListCard(route, {
    title: 'Handoffs', items: listHandoffs(audit), emptyText: 'No resource has been handed over yet.',
    listTexts: (entry) => [entry.resource, entry.batch, entry.actor, entry.handoff.outcome, entry.handoff.reason],
    filters: {
      'not moved': (entry) => entry.handoff.outcome !== 'moved',
      ...Object.fromEntries(model.sites.map((site) => [`to ${site}`, (entry) => entry.handoff.destination === site])),
    },
    renderItems: (entries) => renderHandoffs(model, entries),
  })];
}

/** Renders the held phases of audit entries on one scale. Each row expands to all of its phases. */
export function renderHandoffs(model, entries) {
  if (entries.length === 0) return renderEmpty('No resource has been handed over yet.');
  const listHeldPhases = (entry) => (entry.handoff.phases ?? []).filter(isHeld);
  const scale = Math.max(1, ...entries.map((entry) => sumDurations(listHeldPhases(entry))));
  const shownPhases = new Set(entries.flatMap(listHeldPhases).map(({ phase }) => phase));
  return [
    h('div.scroll', entries.map((entry) => h('details.handoff', { 'data-key': entry.id },
      h('summary',
        renderName(entry.resource), h('span', 'to ', renderSite(model, entry.handoff.destination)), h('span', renderState(entry.handoff.outcome, entry.handoff.reason)),
        h('span.timeline', listHeldPhases(entry).map((phase) => renderSegment(phase, 0, scale))),
        renderStall(entry.handoff), h('span.number.muted', `${formatDateTime(entry.time)} UTC`)),
      renderPhases(entry)))),
    h('div.card-foot.legend', heldPhases.filter((phase) => shownPhases.has(phase)).map((phase) => h('span', h(`i.segment.phase-${phase}`), phase))),
  ];
}

/** Renders the longest wait of a request, or the hold if there was no request. Without a hold, a wait is not the handoff's stall. */
function renderStall({ stall, hold_duration: holdDuration }) {
  if (!holdDuration) return h('span.number.muted', 'not held');
  return h('span.number', h('b', formatDuration(stall ?? holdDuration)), stall ? ' stall' : ' held');
}

function renderSegment(phase, offset, scale) {
  return h(`i.segment.phase-${isHeld(phase) ? phase.phase : 'flowing'}`, {
    title: `${phase.phase}: ${formatDuration(phase.duration)}`, style: `margin-left: ${(100 * offset) / scale}%; width: ${(100 * phase.duration) / scale}%`,
  });
}

function renderPhases({ handoff, actor, epoch }) {
  const phases = handoff.phases ?? [];
  return h('div.phases',
    h('p', `Ordered by ${actor}`, epoch && `; ended in epoch ${epoch}`, handoff.reason && `; ${handoff.reason}`,
      handoff.stall && `; the longest request waited ${formatDuration(handoff.stall)}, and writes were held for ${formatDuration(handoff.hold_duration)}`,
      handoff.predicted_stall && `; the predicted stall was ${formatDuration(handoff.predicted_stall)}`),
    phases.map((phase, index) => [
      h('span', formatIdentifier(phase.phase)), h('span.muted', isHeld(phase) ? 'writes held' : 'writes flow'),
      h('span.timeline', renderSegment(phase, sumDurations(phases.slice(0, index)), Math.max(1, sumDurations(phases)))),
      h('span.number', formatDuration(phase.duration)),
    ]));
}
