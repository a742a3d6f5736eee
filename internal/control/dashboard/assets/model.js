// Derives what the views show from one response of api/status.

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
  const resources = status.resources.map((resource) => describeResource(resource, batchOfResource.get(resource.name), status.finalized || resource.finalized));
  const { problems } = status;
  const problemOfService = new Map(problems.toReversed().flatMap((problem) => (problem.services ?? []).map((name) => [name, problem])));
  const services = (overview.services ?? [])
    .map((service) => describeService(service, weights.get(service.batch) ?? 0, problemOfService.get(service.name), sites, status));
  const batchOfCallee = new Map([...services, ...resources].map((member) => [member.name, member.batch]));
  const crossings = (overview.link.crossings ?? [])
    .map((crossing) => ({ ...crossing, batch: batchOfCallee.get(crossing.callee) }))
    .sort((first, second) => second.calls_per_second - first.calls_per_second);
  const groups = Object.entries({ services, resources, crossings, commands }).map(([key, items]) => [key, Map.groupBy(items, (item) => item.batch)]);
  const batches = status.batches.map((batch, index) => {
    const described = { ...batch, index, ...Object.fromEntries(groups.map(([key, group]) => [key, group.get(batch.name) ?? []])) };
    const ownProblems = problems.filter((problem) => problem.batches?.includes(batch.name) || problem.resources?.some((name) => batchOfResource.get(name) === batch));
    const condition = ownProblems.find((problem) => problem.batches && !problem.services);
    return { ...described, condition, problems: problems.filter((problem) => ownProblems.includes(problem) || (!problem.batches && !problem.resources)) };
  });
  const callRates = sites.map((site, index) => [
    ...(previous?.callRates[index] ?? []).slice(1 - rateHistoryLength),
    sumValues(crossings.filter((crossing) => crossing.from === site), (crossing) => crossing.calls_per_second),
  ]);
  return { status, caller, mayCommand, sites, link: overview.link, batches, resources, services, crossings, commands, callRates, problems };
}

function describeResource(resource, batch, isFinalized) {
  const replicas = resource.replicas ?? [];
  return {
    ...resource, replicas, batch: batch?.name,
    replication: isFinalized ? undefined : replicas.find((replica) => replica.writable)?.replication,
    copies: replicas.flatMap((replica) => replica.copies ?? []),
  };
}

function describeService(service, weight, problem, sites, { finalized: isFinalized, takeover }) {
  const isServing = (site, index) => (index === 0 ? weight < 100 && !isFinalized : weight > 0 || service.runs_at_both_sites);
  // A takeover toward the source site leaves only the finalized batches at 100.
  const isTakenOver = (site, index) => site === takeover.survivor && (index === 1 || weight < 100);
  const servingSites = sites.filter(takeover ? isTakenOver : isServing);
  const condition = problem && { severity: problem.severity, label: `${problem.kind === 'ServiceDown' ? 'down' : 'degraded'} at ${problem.site}` };
  return { ...service, weight, servingSites, condition };
}
