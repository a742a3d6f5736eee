// The programme's view: the calendar against progress, what moves next, and what each step did to the latency.

import { matchesQuery, renderAbsent, renderBadge, renderBatchLink, renderCard, renderEmpty, renderListCard, renderMessage, renderState, renderTable } from './components.js';
import { createElement as h } from './dom.js';
import { formatCount, formatDateTime, formatDuration, formatNames, formatNumber, millisecond } from './format.js';
import { renderStepLatencies } from './latency.js';

const nextBatchCount = 5;

const formatMinute = (time) => formatDateTime(time).slice(0, 16);

export function renderCalendar(context) {
  const { model, route } = context;
  const { forecast } = model.status.overview;
  if (!forecast) return h('section.card', renderEmpty('No plan is applied. Run `siteshift plan`, then `siteshift apply`.'));
  const batches = model.batches.map((batch, index) => ({ ...batch, dates: forecast.batches[index] }));
  const pending = batches.filter(({ dates }) => dates.remaining);
  const listTexts = (batch) => [batch.name, ...batch.dates.owners ?? []];
  const scale = buildTimeScale(forecast, batches);
  return [
    renderSummary(forecast, batches, pending),
    renderNextBatches(pending.filter((batch) => matchesQuery(route.query, listTexts(batch))).slice(0, nextBatchCount)),
    renderListCard(route, {
      title: 'Calendar', items: batches, listTexts, filters: { remaining: ({ dates }) => dates.remaining },
      renderItems: (shown) => renderTable([
        ['Batch', (batch) => [renderBatchLink(batch.name), h('small', formatNames(batch.dates.owners ?? []))]],
        ['State', (batch) => renderState(batch.state)],
        ['Last step up', (batch) => (batch.raised_at ? formatMinute(batch.raised_at) : renderAbsent())],
        ['Earliest end', ({ dates }) => (dates.remaining ? formatMinute(dates.remaining.end) : renderAbsent())],
        [`${formatMinute(scale.start)} to ${formatMinute(scale.end)} UTC`, (batch) => renderTrack(forecast, batch, scale), 'text'],
      ], shown),
    }),
    renderStepLatencies(context),
  ];
}

function renderSummary(forecast, batches, pending) {
  const { end, parallel_end: parallelEnd, unestimated_resources: unestimated = [], restriction, opening } = forecast;
  const movedCount = (key) => batches.filter(({ dates }) => !dates.remaining).flatMap((batch) => batch[key]).length;
  return h('section.card.facts', { 'data-key': 'forecast' },
    h('div', h('h3', 'Deadline'), renderDeadline(forecast, pending.length === 0)),
    h('div', h('h3', 'Moved'), h('strong', `${batches.length - pending.length} of ${formatCount(batches.length, 'batch', 'batches')}`),
      h('small', `${formatCount(movedCount('services'), 'service')} and ${formatCount(movedCount('resources'), 'resource')}`)),
    pending.length > 0 && h('div', h('h3', 'Earliest end'), h('strong', `${formatMinute(end)} UTC`),
      h('small', `With independent batches at once: ${formatMinute(parallelEnd)}.`),
      unestimated.length > 0 && h('small', `The dates omit the copies of ${formatNames(unestimated, 2)}, which have no estimate yet.`)),
    h('div', h('h3', 'Steps'), restriction ? [renderBadge('warning', 'not allowed'), h('small', `Until ${formatMinute(opening)} UTC, since ${restriction}.`)] : renderBadge('good', 'allowed now')));
}

function renderDeadline({ deadline, end, parallel_end: parallelEnd, unestimated_resources: unestimated }, isComplete) {
  if (isComplete) return renderBadge('good', 'every batch has moved');
  if (!deadline) return h('small', renderMessage('Set `planning.calendar.deadline`.'));
  const margin = new Date(deadline) - new Date(end);
  const verdicts = [
    [new Date(parallelEnd) > new Date(deadline), 'critical', 'will be missed'],
    [margin < 0, 'warning', 'needs batches in parallel'],
    [unestimated !== undefined, 'warning', 'uncertain'],
    [true, 'good', 'can be met'],
  ];
  const [, tone, label] = verdicts.find(([applies]) => applies);
  return [renderBadge(tone, label),
    h('small', `${formatMinute(deadline)} UTC. One batch at a time ends ${formatDuration(Math.abs(margin) * millisecond)} ${margin < 0 ? 'later' : 'earlier'}.`)];
}

function renderNextBatches(batches) {
  const renderBlockers = ({ dates: { blockers = [] }, commands }) => (blockers.length === 0
    ? renderBadge(commands.length > 0 ? 'active' : 'good', commands.length > 0 ? 'running' : 'nothing')
    : [renderMessage(blockers.slice(0, 2).join('; ')), blockers.length > 2 && `; and ${formatNumber(blockers.length - 2)} more`]);
  return batches.length > 0 && renderCard('Next to move', null, renderTable([
    ['Batch', (batch) => [renderBatchLink(batch.name), h('small', formatNames(batch.dates.owners ?? []))]],
    ['Weight', (batch) => `${batch.weight}%`, 'number'],
    ['Earliest step', ({ dates }) => formatMinute(dates.remaining.start)],
    ['Blocked by', renderBlockers, 'text'],
  ], batches));
}

function buildTimeScale(forecast, batches) {
  const times = [forecast.time, forecast.end, forecast.deadline, ...batches.map((batch) => batch.raised_at)].filter(Boolean).map(Date.parse);
  const [start, end] = [Math.min(...times), Math.max(...times)];
  return { start, end, getPercentage: (time) => 100 * Math.min(1, Math.max(0, (Date.parse(time) - start) / Math.max(1, end - start))) };
}

function renderTrack(forecast, batch, scale) {
  const renderPeriod = (className, title, start, end = start) => h(`i.${className}`, {
    title, style: `left: ${scale.getPercentage(start)}%; width: ${scale.getPercentage(end) - scale.getPercentage(start)}%`,
  });
  const { remaining } = batch.dates;
  const freezes = (forecast.freezes ?? []).filter(({ start, end }) => scale.getPercentage(start) < scale.getPercentage(end));
  return h('span.track',
    freezes.map(({ start, end }) => renderPeriod('freeze.warning', 'freeze', start, end)),
    renderPeriod('marker.neutral', 'now', forecast.time),
    forecast.deadline && renderPeriod('marker.critical', 'deadline', forecast.deadline),
    batch.raised_at && renderPeriod('period.good', `at ${batch.weight}%`, batch.raised_at),
    remaining && renderPeriod('period.active', 'remaining steps', remaining.start, remaining.end));
}
