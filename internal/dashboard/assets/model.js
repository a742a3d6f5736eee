// Derives what the views show from one response of api/status.

import { formatCount, formatDuration, formatNames, second } from './format.js';

const lagWarningThreshold = 10 * second;
export const rateHistoryLength = 60;
const severityRanks = { critical: 2, warning: 1 };

export const sumValues = (items, getValue) => items.reduce((sum, item) => sum + getValue(item), 0);
export const compareSeverities = (first, second) => (severityRanks[second?.severity] ?? 0) - (severityRanks[first?.severity] ?? 0);
export const hasProblem = (item) => item.condition?.severity in severityRanks;

/** Returns the model of a response. previous, which may be undefined, supplies the history of call rates. */
export function buildModel({ status, caller, may_command: mayCommand }, previous) {
  const { overview } = status;
  const sites = [overview.source_site, overview.target_site];
  const commands = overview.running_commands ?? [];
  const batchOfResource = new Map(status.batches.flatMap((batch) => (batch.resources ?? []).map((name) => [name, batch])));
  const weights = new Map(status.batches.map((batch) => [batch.name, batch.weight]));
  const resources = status.resources.map((resource) => describeResource(resource, batchOfResource.get(resource.name), status.finalized));
  const services = (overview.services ?? []).map((service) => describeService(service, weights.get(service.batch) ?? 0, sites, status.finalized));
  const batchOfCallee = new Map([...services, ...resources].map((member) => [member.name, member.batch]));
  const crossings = (overview.link.crossings ?? [])
    .map((crossing) => ({ ...crossing, batch: batchOfCallee.get(crossing.callee) }))
    .sort((first, second) => second.calls_per_second - first.calls_per_second);
  const groups = Object.entries({ services, resources, crossings, commands }).map(([key, items]) => [key, Map.groupBy(items, (item) => item.batch)]);
  const batches = status.batches.map((batch, index) => {
    const described = { ...batch, index, ...Object.fromEntries(groups.map(([key, group]) => [key, group.get(batch.name) ?? []])) };
    return { ...described, condition: findBatchCondition(described) };
  });
  const callRates = sites.map((site, index) => [
    ...(previous?.callRates[index] ?? []).slice(1 - rateHistoryLength),
    sumValues(crossings.filter((crossing) => crossing.from === site), (crossing) => crossing.calls_per_second),
  ]);
  const model = { status, caller, mayCommand, sites, link: overview.link, batches, resources, services, crossings, commands, callRates };
  return { ...model, problems: listProblems(model) };
}

function findBatchCondition(batch) {
  if (batch.state === 'finalized') return undefined;
  if (batch.state === 'split') return { severity: 'critical', label: 'split', detail: batch.blocker, nextAction: batch.next_action };
  const isMoving = batch.state === 'cutting_over' || batch.state === 'rolling_back';
  if (!batch.reversible && !batch.rejoining && !isMoving) return { severity: 'critical', label: 'not reversible', detail: formatNames(batch.irreversible_reasons, 2) };
  if (batch.blocker && batch.commands.length === 0) return { severity: 'warning', label: 'blocked', detail: batch.blocker, nextAction: batch.next_action };
  return undefined;
}

function describeResource(resource, batch, isFinalized) {
  const replicas = resource.replicas ?? [];
  const primary = replicas.find((replica) => replica.writable);
  const described = {
    ...resource, replicas, batch: batch?.name, isWritable: primary !== undefined,
    replication: isFinalized ? undefined : primary?.replication,
    copies: replicas.flatMap((replica) => replica.copies ?? []),
    findings: (primary?.findings ?? []).filter((finding) => finding.blocking && !isFinalized),
  };
  const [severity, label, detail = (resource.blockers ?? []).join('; ')] = findResourceCondition(described, batch?.state);
  return { ...described, condition: { severity, label, detail } };
}

function findResourceCondition(resource, batchState) {
  const { replicas, replication, findings } = resource;
  const isManagedAs = (state) => replicas.length > 0 && replicas.every((replica) => replica.management === state);
  if (isManagedAs('observed')) return ['neutral', 'not adopted'];
  if (isManagedAs('detached')) return ['neutral', 'detached'];
  if (!replicas.some((replica) => replica.site === resource.owner)) return ['critical', 'unreachable'];
  if (!resource.isWritable) return ['critical', 'not writable'];
  const isDegraded = resource.healthy_replica_count < resource.replica_count;
  const isOwnerHealthy = replicas.length === resource.replica_count && replicas.every((replica) => replica.site !== resource.owner || replica.healthy);
  if (resource.copies.length > 0 && isOwnerHealthy) return ['active', 'seeding', resource.copies[0].blocker ?? resource.copies[0].reason];
  if (isDegraded && ['cutting_over', 'rolling_back'].includes(batchState)) return ['active', 'moving'];
  if (resource.rejoining) return ['active', 'rejoining'];
  if (replication?.streaming === false) return ['warning', 'not replicating'];
  if (isDegraded) return ['warning', 'degraded'];
  if (replication?.lag >= lagWarningThreshold) return ['warning', 'lagging', `the other site is ${formatDuration(replication.lag)} behind`];
  if (findings.length > 0) return ['warning', 'blocked from handoff', findings.map((finding) => `${finding.name}: ${finding.message}; ${finding.remedy}`).join('. ')];
  return ['good', 'healthy', replication?.handoff_blocker];
}

function describeService(service, weight, sites, isFinalized) {
  const servingSites = sites.filter((site, index) => (index === 0 ? weight < 100 && !isFinalized : weight > 0 || service.runs_at_both_sites));
  const conditions = Object.entries(service.instances ?? {})
    .filter(([, count]) => count.healthy < count.total)
    .map(([site, count]) => (count.healthy === 0 && servingSites.includes(site)
      ? { severity: 'critical', label: `down at ${site}` }
      : { severity: 'warning', label: `degraded at ${site}` }));
  return { ...service, weight, servingSites, condition: conditions.sort(compareSeverities)[0] };
}

/** Lists what needs attention, worst first. Resources or services in one condition make one entry. */
function listProblems({ status, batches, resources, services }) {
  const problems = batches.filter(hasProblem).map(({ name, condition }) => ({ ...condition, title: `Batch ${name} is ${condition.label}`, route: { view: 'batch', name } }));
  if (status.blocker) problems.push({ severity: 'critical', title: 'No site can write the migration state', detail: status.blocker });
  const controls = status.unavailable_controls;
  if (controls) problems.push({ severity: 'warning', title: `${formatCount(controls.length, 'control node is', 'control nodes are')} unavailable`, detail: formatNames(controls) });
  for (const [noun, items] of [['resource', resources], ['service', services]]) {
    for (const [label, group] of Map.groupBy(items.filter(hasProblem), (item) => item.condition.label)) {
      problems.push({
        severity: group[0].condition.severity, title: `${formatCount(group.length, `${noun} is`, `${noun}s are`)} ${label}`,
        detail: formatNames(group.map((item) => item.name)), route: { view: `${noun}s`, filter: 'problems', query: label },
      });
    }
  }
  return problems.sort(compareSeverities);
}
