// The first view: problems, sites, batches, and summaries of the other views.

import { renderBatchList, renderRunningCommands } from './batches.js';
import { renderBadge, renderBatchLink, renderCard, renderEmpty, renderFeedNotice, renderLink, renderMessage, renderName, renderSite, renderTable } from './components.js';
import { createElement as h } from './dom.js';
import { formatCount, formatNumber } from './format.js';
import { listHandoffs, renderHandoffs } from './handoffs.js';
import { renderLatestLatency } from './latency.js';
import { renderSeeding } from './resources.js';
import { renderSites } from './sites.js';

const summaryLength = 6;

export function renderOverview(context) {
  const { model, route, audit } = context;
  if (route.query) return renderBatchList(context);
  return [
    renderProblems(model.problems),
    renderRunningCommands(model.commands),
    renderSites(model),
    renderFeedNotice(audit, 'The log of analyses and handoffs'),
    renderBatchList(context),
    renderSeeding(model, summaryLength),
    h('div.columns', renderLatestLatency(context, summaryLength), renderCrossings(model)),
    renderCard('Recent handoffs', renderLink({ view: 'handoffs' }, 'All handoffs'), renderHandoffs(model, listHandoffs(audit).slice(0, summaryLength))),
  ];
}

function renderProblems(problems) {
  const items = problems.map((problem) => h('div.item',
    renderBadge(problem.severity, problem.severity),
    h('div', h('strong', problem.route ? renderLink(problem.route, problem.title) : problem.title), ' ',
      h('span.muted', renderMessage(problem.detail), problem.nextAction && renderMessage(`. Next: ${problem.nextAction}`)))));
  return problems.length > 0 && h(`section.card.problems.${problems[0].severity}`, { 'data-key': 'problems' },
    items.slice(0, summaryLength),
    items.length > summaryLength && h('details', h('summary.item', formatCount(items.length - summaryLength, 'more problem')), items.slice(summaryLength)));
}

function renderCrossings(model) {
  return renderCard('Busiest calls across the link', null, model.crossings.length === 0 ? renderEmpty('No call crosses the link.') : renderTable([
    ['Callee', (crossing) => renderName(crossing.callee)],
    ['Batch', (crossing) => renderBatchLink(crossing.batch)],
    ['From', (crossing) => renderSite(model, crossing.from)],
    ['Calls/s', (crossing) => formatNumber(Math.round(crossing.calls_per_second)), 'number'],
  ], model.crossings.slice(0, summaryLength)));
}
