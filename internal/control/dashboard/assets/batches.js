// The list of batches, and the view of one batch.

import { listTargetWeights } from './command.js';
import {
  matchesQuery, renderAbsent, renderBadge, renderBar, renderBatchLink, renderCard, renderEmpty, renderFeedNotice, renderLink, renderListCard, renderMessage,
  renderName, renderState, renderTable,
} from './components.js';
import { createElement as h } from './dom.js';
import { formatAge, formatCount, formatIdentifier, formatNames, formatNumber } from './format.js';
import { listHandoffs, renderHandoffs } from './handoffs.js';
import { hasProblem, sumValues } from './model.js';
import { renderProblems } from './problems.js';
import { renderResources } from './resources.js';
import { renderServiceList } from './services.js';

const maxHandoffCount = 20;

const listMemberNames = (batch) => [...batch.services, ...batch.resources].map((member) => member.name);

/** Maps each batch's name to the audit entry of its latest analysis, unless another command has changed its weight since. */
function indexAnalyses(audit) {
  const analyses = new Map();
  for (const entry of (audit.value?.entries ?? []).toReversed()) {
    if (entry.analysis) analyses.set(entry.batch, entry);
    else if (entry.message?.startsWith('changed the weight') && entry.command_id !== analyses.get(entry.batch)?.command_id) analyses.delete(entry.batch);
  }
  return analyses;
}

function renderBatchState(batch) {
  if (batch.rollback_cause && batch.state === 'pending') return renderBadge('warning', 'rolled back automatically', batch.rollback_cause);
  return renderState(batch.state, batch.blocker);
}

export function renderBatchList(context) {
  const { model, route } = context;
  const analyses = indexAnalyses(context.audit);
  const describeMembers = (batch) => {
    const matches = route.query ? listMemberNames(batch).filter((name) => matchesQuery(route.query, [name])) : [];
    return matches.length > 0 ? `contains ${formatNames(matches, 2)}` : `${formatCount(batch.services.length, 'service')} · ${formatCount(batch.resources.length, 'resource')}`;
  };
  return renderListCard(route, {
    title: 'Batches', items: model.batches, emptyText: 'No plan is applied. Run `siteshift plan`, then `siteshift apply`.',
    listTexts: (batch) => [batch.name, ...listMemberNames(batch)],
    filters: {
      problems: hasProblem,
      'in progress': (batch) => !['pending', 'moved', 'finalized'].includes(batch.state),
      pending: (batch) => batch.state === 'pending',
      moved: (batch) => ['moved', 'finalized'].includes(batch.state),
    },
    renderItems: (batches) => renderTable([
      ['#', (batch) => batch.index + 1, 'index'],
      ['Batch', (batch) => [renderBatchLink(batch.name), h('small', describeMembers(batch))], 'batch'],
      ['State', renderBatchState, 'state'],
      [`Weight at ${model.sites[1]}`, (batch) => renderWeights(model, batch), 'weight'],
      ['Errors', renderErrorRate, 'number errors'],
      ['Link calls/s', renderCrossingRate, 'number crossings'],
      ['Last analysis', (batch) => renderVerdict(analyses.get(batch.name)), 'verdict'],
      ['Rollback', renderReversibility, 'reversibility'],
      ['', (batch) => renderActions(context, batch), 'number commands'],
    ], batches),
  });
}

/** Shows each site's acknowledged weight, unless all equal the requested one. */
function renderWeights({ status }, batch) {
  const renderRow = (label, selector, weight, absentText) => [
    h('span', label), renderBar((weight ?? 0) / 100), h(selector, weight === undefined ? absentText : `${formatNumber(weight)}%`),
  ];
  const sites = (status.sites ?? []).map(({ name }) => name);
  const isAcknowledged = sites.every((site) => batch.site_weights[site] === batch.weight);
  return h('div.bars', { title: batch.effective_weight_reason },
    renderRow('requested', 'b.requested', batch.weight),
    !isAcknowledged && sites.map((site) => renderRow(site, 'b', batch.site_weights[site], 'unknown')),
    renderRow('effective', 'span.effective', batch.effective_weight, status.link_up || status.finalized ? 'no calls' : 'unknown'));
}

function renderErrorRate({ recent_traffic: traffic, problems }) {
  const cohorts = traffic ? [traffic.source, traffic.target] : [];
  const callCount = sumValues(cohorts, (cohort) => cohort.request_count);
  if (callCount === 0) return renderAbsent();
  const text = `${formatNumber((100 * sumValues(cohorts, (cohort) => cohort.error_count)) / callCount)}%`;
  const title = `of ${formatCount(callCount, 'recent call')}`;
  return problems.some(({ kind }) => kind === 'CallsFailing') ? renderBadge('critical', text, title) : h('span', { title }, text);
}

function renderCrossingRate(batch) {
  return formatNumber(Math.round(sumValues(batch.crossings, (crossing) => crossing.calls_per_second)));
}

function renderVerdict(entry) {
  if (!entry) return renderAbsent();
  return [renderState(entry.analysis.verdict, entry.analysis.basis), h('span.muted', ` at ${entry.analysis.weight}%, ${formatAge(entry.time)} ago`)];
}

function renderReversibility(batch) {
  if (batch.state === 'finalized') return renderAbsent('closed');
  if (batch.rollback_hazard) return renderBadge('critical', 'would cause an outage', batch.rollback_hazard);
  if (batch.rejoining) return renderBadge('active', 'rejoining', 'The former primaries are rejoining as standbys.');
  if (!batch.reversible) return renderBadge('critical', 'not reversible', batch.irreversible_reasons.join('\n'));
  return batch.state === 'pending' ? renderAbsent() : renderBadge('good', 'reversible');
}

function renderActions({ model, status }, batch) {
  if (!model.mayCommand || batch.state === 'finalized') return null;
  const renderButton = (kind, label, isBlocked) => h('button', {
    'data-command': kind, 'data-batch': batch.name, disabled: isBlocked || listTargetWeights(kind, batch, model.status, status.isStale).length === 0,
  }, label);
  // The control nodes decline a harmful rollback, so old data need not block one.
  return h('div.actions', renderButton('rollback', 'Roll back', false), renderButton('advance', 'Advance', status.isStale));
}

export function renderRunningCommands(commands) {
  return commands.length > 0 && h('section.card.problems.active', { 'data-key': 'commands' }, commands.map((command) => h('div.item',
    renderBadge('active', command.dry_run ? 'dry run' : 'running'),
    h('div',
      h('strong', `${formatIdentifier(command.kind)} ${command.batch ?? command.resource ?? ''}`, command.weight !== undefined && ` to ${command.weight}%`, command.site && ` to ${command.site}`), ' ',
      h('span.muted', `in phase ${formatIdentifier(command.phase)} for ${formatAge(command.phase_started_at)}`, command.actor && ` · by ${command.actor}`, command.reason && ` · ${command.reason}`)))));
}

export function renderBatch(context) {
  const { model, route, audit } = context;
  const batch = model.batches.find(({ name }) => name === route.name);
  if (!batch) return renderCard('Unknown batch', null, renderEmpty('The applied plan has no batch of this name.'));
  const analysisEntry = indexAnalyses(audit).get(batch.name);
  const renderFact = (label, ...content) => h('div', h('h3', label), content);
  return [
    h('div.title', h('h1', batch.name), renderBatchState(batch), h('span.muted', `batch ${batch.index + 1} of ${model.batches.length}`), renderActions(context, batch)),
    renderProblems(batch.problems),
    batch.blocker && batch.has_running_command && batch.state !== 'split' && h('p.notice.active', renderMessage(batch.blocker)),
    renderRunningCommands(batch.commands),
    h('section.card.facts',
      renderFact(`Weight at ${model.sites[1]}`, renderWeights(model, batch), h('small', batch.effective_weight_reason),
        batch.remaining_stream_count && h('small', `${formatCount(batch.remaining_stream_count, 'open stream')} would now go to the other site`)),
      renderFact('Rollback', renderReversibility(batch), (batch.irreversible_reasons ?? []).map((reason) => h('small', reason))),
      renderFact('Recent errors', renderErrorRate(batch)),
      renderFact('Calls across the link', `${renderCrossingRate(batch)} a second`, h('small', formatNames([...new Set(batch.crossings.map(({ callee }) => callee))]))),
      renderFact('Next action', batch.next_action ? renderMessage(batch.next_action) : renderAbsent())),
    renderFeedNotice(audit, 'The log of analyses and handoffs'),
    analysisEntry && renderCard('Last analysis', renderVerdict(analysisEntry), renderTable([
      ['Check', (check) => renderName(check.name)], ['Verdict', (check) => renderState(check.verdict)], ['Detail', (check) => check.detail, 'text'],
    ], (analysisEntry.analysis.checks ?? []).map((check, id) => ({ ...check, id })))),
    batch.pinned_operations && renderPinnedOperations(model, batch.pinned_operations),
    batch.resources.length > 0 && [
      renderCard('Resources', null, renderResources(model, batch.resources)),
      renderCard('Recent handoffs', renderLink({ view: 'handoffs', query: batch.name }, 'All handoffs'),
        renderHandoffs(model, listHandoffs(audit).filter((entry) => batch.resources.some(({ name }) => name === entry.resource)).slice(0, maxHandoffCount))),
    ],
    renderServiceList(context, batch.services),
  ];
}

function renderPinnedOperations(model, operations) {
  return renderCard('Operations that follow their store', null, renderTable([
    ['Service', (pinned) => renderName(pinned.service)],
    ['Operation', (pinned) => pinned.operation ?? 'all'],
    ['Store', (pinned) => pinned.store],
    [`Calls at ${model.sites[1]} before 100%`, (pinned) => (pinned.untested ? renderBadge('warning', 'untested') : formatNumber(pinned.target.request_count + pinned.mirror.request_count))],
    ['Reason', (pinned) => pinned.reason, 'text'],
  ], operations));
}
