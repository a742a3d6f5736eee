// The latency that the planner predicts for each state, against the latency that traces show.

import { matchesQuery, renderAbsent, renderBadge, renderBar, renderCard, renderChoices, renderEmpty, renderFeedNotice, renderLink, renderName, renderTable } from './components.js';
import { createElement as h } from './dom.js';
import { formatAge, formatNumber } from './format.js';

const baselineName = 'start';
const maxRouteCount = 12;
const maxStepRowCount = 50;
const emptyText = 'No latency is recorded yet. That needs an applied plan, and services that export traces to the control nodes.';

const listStates = (latency) => latency.value?.states ?? [];
const formatAdded = (milliseconds) => `${milliseconds > -0.05 ? '+' : ''}${formatNumber(milliseconds)} ms`;

/** Returns a row for each route of state. measured is undefined if the route has no baseline. margin is its 95% sampling error. */
function compareRoutes(state, statistic) {
  return state.routes.map((route) => {
    const before = state.name === baselineName ? route : route.baseline;
    return {
      state, route,
      predicted: route.predicted_added[statistic] - (before?.predicted_added[statistic] ?? 0),
      measured: before && route.measured[statistic] - before.measured[statistic],
      margin: before && before !== route && statistic === 'mean_ms' ? 2 * Math.hypot(route.standard_error_ms, before.standard_error_ms) : 0,
    };
  });
}

function buildComparisonColumn(heading, rows) {
  const scale = Math.max(10, ...rows.flatMap((row) => [row.predicted, row.measured ?? 0]));
  const renderValue = (label, value, margin) => [
    h('span', label), renderBar(Math.max(0, value ?? 0) / scale),
    value === undefined ? renderAbsent('no baseline') : h('span', h('b', formatAdded(value)), margin > 0 && ` ± ${formatNumber(margin)}`),
  ];
  return [heading, (row) => h('div.bars.comparison', renderValue('predicted', row.predicted), renderValue('measured', row.measured, row.margin)), 'text'];
}

export function renderLatestLatency({ latency }, rowCount) {
  const states = listStates(latency);
  const latest = states.at(-1);
  const rows = latest ? compareRoutes(latest, 'mean_ms').slice(0, rowCount) : [];
  return renderCard('Latency', latest && [h('span', `measured ${formatAge(latest.measured_at)} ago in state ${latest.name}`), renderLink({ view: 'latency' }, 'All states')],
    renderFeedNotice(latency, 'The latency'),
    rows.length === 0 ? renderEmpty(emptyText) : renderTable([
      ['Route', (row) => renderName(row.route.route)],
      buildComparisonColumn('Mean added since the start', rows),
      ['p99', (row) => `${formatNumber(row.route.measured.p99_ms)} ms`, 'number'],
    ], rows));
}

export function renderLatency({ latency, route }) {
  const [statistic, label] = route.statistic === 'p99' ? ['p99_ms', 'p99'] : ['mean_ms', 'Mean'];
  const states = listStates(latency);
  const allRows = states.toReversed().flatMap((state) => compareRoutes(state, statistic)).filter((row) => matchesQuery(route.query, [row.route.route, row.state.name]));
  const groups = [...Map.groupBy(allRows, (row) => row.route.route)];
  return [
    h('div.title', h('h1', 'Latency'), h('span.muted', 'Relative to the last earlier measurement with every weight at 0. A measured change includes any change of load since then.'),
      renderChoices(route, 'statistic', [['mean', 'mean'], ['p99', 'p99']])),
    renderFeedNotice(latency, 'The latency'),
    groups.length === 0 && h('section.card', renderEmpty(states.length === 0 ? emptyText : 'Nothing matches the search.')),
    groups.slice(0, maxRouteCount).map(([name, rows]) => renderCard(name,
      [rows[0].route.critical && renderBadge('active', 'critical route'), h('span', `budget ${formatAdded(rows[0].route.budget_ms)} at p99`)],
      renderTable([
        ['State', (row) => renderName(row.state.name)],
        buildComparisonColumn(`${label} added since the start`, rows),
        [label, (row) => `${formatNumber(row.route.measured[statistic])} ms`, 'number'],
        ['Traces', (row) => row.route.sample_count, 'number'],
        ['Measured', (row) => `${formatAge(row.state.measured_at)} ago`, 'number'],
      ], rows))),
    groups.length > maxRouteCount && renderEmpty(`Search to see the other ${groups.length - maxRouteCount} routes.`),
  ];
}

/** Renders what each measured step did to the critical routes or, without any, to the route that it slowed most. */
export function renderStepLatencies({ latency, route }) {
  const getChange = (measured) => measured.measured.mean_ms - measured.previous.mean_ms;
  const rows = listStates(latency).toReversed().flatMap((state) => {
    const compared = state.routes.filter((measured) => measured.previous && matchesQuery(route.query, [state.name, measured.route]));
    const critical = compared.filter((measured) => measured.critical);
    const shown = critical.length > 0 ? critical : compared.toSorted((first, second) => getChange(second) - getChange(first)).slice(0, 1);
    return shown.map((measured) => ({ ...measured, state }));
  });
  const renderChange = (statistic) => ({ previous, measured, standard_error_ms: error, previous_standard_error_ms: previousError }) => [
    `${formatNumber(previous[statistic])} → ${formatNumber(measured[statistic])} ms`,
    h('small', formatAdded(measured[statistic] - previous[statistic]), statistic === 'mean_ms' && previousError > 0 && ` ± ${formatNumber(2 * Math.hypot(error, previousError))}`),
  ];
  return renderCard('Latency before and after each step', renderLink({ view: 'latency' }, 'All routes'), renderFeedNotice(latency, 'The latency'),
    rows.length === 0 ? renderEmpty(listStates(latency).length === 0 ? emptyText : 'No step that matches has been measured before and after.') : renderTable([
      ['Step', ({ state }) => [renderName(state.name), h('small', `from ${state.previous_name}`)]],
      ['Route', (row) => renderName(row.route)],
      ['Mean', renderChange('mean_ms'), 'number'],
      ['p99', renderChange('p99_ms'), 'number'],
      ['Measured', ({ state }) => `${formatAge(state.measured_at)} ago`, 'number'],
    ], rows.slice(0, maxStepRowCount)));
}
