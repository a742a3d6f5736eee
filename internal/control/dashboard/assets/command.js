// The dialog that confirms an advance or a rollback, and follows it to its result.

import { callEndpoint, RefusalError, runCommand } from './api.js';
import { renderBadge, renderMessage, renderState } from './components.js';
import { createElement as h, renderInto } from './dom.js';
import { formatCount, formatDuration, formatNames, formatNumber, formatTime } from './format.js';
import { renderProblems } from './problems.js';

const defaultStages = [5, 20, 100];
const maxDryRunAgeMilliseconds = 60000;
const automaticRollbackPrefix = 'rolled back automatically: ';

/** Returns the weights that a command of kind can take batch to, the default first. status is that of the API. */
export function listTargetWeights(kind, batch, status, isStale) {
  const stages = [0, ...status.stages ?? defaultStages];
  if (kind === 'rollback') {
    const isUnsettled = isStale || batch.state === 'split' || batch.state === 'rolling_back' || batch.commands.length > 0;
    return stages.filter((weight) => weight < batch.weight || (weight === batch.weight && weight < 100 && isUnsettled));
  }
  const isUnfinished = batch.state === 'split' || batch.blocker !== undefined;
  return stages.filter((weight) => weight > batch.weight || (weight === batch.weight && weight > 0 && isUnfinished));
}

function formatCommandLine(command) {
  const quoteWord = (word) => (/^[\w@+.-]+$/.test(word) ? word : `'${word.replaceAll("'", "'\\''")}'`);
  const words = ['siteshift', 'batch', command.kind, command.batch, '--to', String(command.weight)];
  if (command.skip_analysis) words.push('--skip-analysis');
  if (command.accepts_outage) words.push('--accept-outage');
  if (command.approved_actor) words.push('--approve-for', command.approved_actor);
  if (command.reason) words.push('--reason', command.reason);
  return words.map(quoteWord).join(' ');
}

export class CommandDialog {
  #element;
  #status;
  #onFinish;
  #kind;
  #batch;
  #weights;
  /** The digest of the batch when the dialog was opened. The control nodes decline an advance if it has changed. */
  #batchDigest;
  /** The resources that a rollback would have returned when the dialog was opened. It returns no other without a further confirmation. */
  #shownResources;
  /** The latest submission, or undefined. */
  #run;
  /** Why the control nodes have declined the rollback as harmful, which a stale page cannot know otherwise. */
  #declinedHazard;

  /** status is the Feed of the model. onFinish is called after each submission. */
  constructor(element, status, onFinish) {
    [this.#element, this.#status, this.#onFinish] = [element, status, onFinish];
    // Until it is accepted, the command may not have left the browser.
    element.addEventListener('close', () => this.#run?.isAccepted && this.#run.controller.abort());
    element.addEventListener('input', () => {
      this.#run = undefined;
      this.render();
    });
    element.addEventListener('submit', (event) => event.preventDefault());
    element.addEventListener('click', ({ target }) => {
      if (target.name === 'close') element.close();
      else if (target.name === 'retry') this.#reopen();
      else if (target.name === 'confirm' || target.name === 'dry_run') this.#submitCommand(target.name === 'dry_run');
    });
  }

  open(kind, batchName) {
    this.#batch = this.#status.value.batches.find(({ name }) => name === batchName);
    // The choices are fixed while the dialog is open, so that an update cannot change what is confirmed.
    [this.#kind, this.#weights, this.#run] = [kind, listTargetWeights(kind, this.#batch, this.#status.value.status, this.#status.isStale), undefined];
    [this.#declinedHazard, this.#batchDigest, this.#shownResources] = [undefined, this.#batch.digest, this.#listResourcesAwayFrom(0)];
    this.#element.replaceChildren(this.#renderForm());
    this.#element.showModal();
  }

  /** Shows the batch as it is now, for a new confirmation with the same reason. */
  #reopen() {
    const { reason } = this.#run.command;
    this.open(this.#kind, this.#batch.name);
    this.#element.querySelector('input[name=reason]').value = reason ?? '';
    this.render();
  }

  render() {
    if (!this.#element.open) return;
    this.#batch = this.#status.value.batches.find(({ name }) => name === this.#batch.name) ?? this.#batch;
    const run = this.#run;
    if (run?.command.dry_run && run.result && !run.isRunning) {
      run.isOutdated ||= run.conditions !== this.#encodeConditions() || Date.now() - run.finishedAt > maxDryRunAgeMilliseconds;
    }
    renderInto(this.#element, this.#renderForm());
  }

  /** Returns a string that changes with whatever could change the result of a dry run. */
  #encodeConditions() {
    const { weight, state, resources, problems } = this.#batch;
    return JSON.stringify([weight, state, resources.map(({ epoch }) => epoch), problems.map(({ kind }) => kind), this.#status.isStale]);
  }

  #listResourcesAwayFrom(siteIndex) {
    return this.#batch.resources.filter(({ owner }) => owner !== this.#status.value.sites[siteIndex]).map(({ name }) => name);
  }

  #getHazard(command) {
    return this.#declinedHazard ?? (command.kind === 'rollback' && command.weight < this.#batch.weight ? this.#batch.rollback_hazard : undefined);
  }

  #readCommand() {
    const fields = new FormData(this.#element.open ? this.#element.querySelector('form') : undefined);
    return {
      kind: this.#kind, batch: this.#batch.name, weight: Number(fields.get('weight') ?? this.#weights[0]),
      reason: fields.get('reason')?.trim(), skip_analysis: fields.has('skip_analysis'), approved_actor: fields.get('approved_actor')?.trim(),
      accepts_outage: fields.has('accepts_outage'), batch_digest: this.#batchDigest,
      confirmed_resources: this.#kind === 'rollback' && !fields.has('returns_all') ? this.#shownResources : undefined,
    };
  }

  async #submitCommand(isDryRun) {
    if (!isDryRun && !this.#element.querySelector('form').reportValidity()) return;
    const run = { command: { ...this.#readCommand(), dry_run: isDryRun }, events: [], controller: new AbortController(), isRunning: true };
    this.#run = run;
    this.render();
    const addProgress = ({ event, blocker }) => {
      run.isAccepted = true;
      if (event) run.events.push(event);
      else run.blocker = blocker;
      this.render();
    };
    try {
      run.result = await runCommand(run.command, addProgress, run.controller.signal);
      run.isAccepted = true;
      if (run.result.harmful && run === this.#run) this.#declinedHazard = run.result.reason;
      if (isDryRun && run.result.outcome === 'done') {
        run.predictions = await callEndpoint('prediction', run.command).catch((error) => ({ warnings: [`nothing was predicted: ${error.message}`] }));
      }
    } catch (error) {
      run.error = error;
    }
    run.isRunning = false;
    run.finishedAt = Date.now();
    run.conditions = this.#encodeConditions();
    this.render();
    this.#onFinish();
  }

  #renderForm() {
    const run = this.#run;
    const isSubmitted = run !== undefined && !run.command.dry_run && !run.error && run.result?.outcome !== 'declined';
    const isLocked = isSubmitted || Boolean(run?.isRunning);
    // A form omits its disabled fields, and an input clears the submission.
    const command = run?.command ?? this.#readCommand();
    const isRollback = this.#kind === 'rollback';
    const verb = isRollback ? 'Roll back' : 'Advance';
    const isBlocked = isLocked || (this.#status.isStale && !isRollback);
    const hazard = this.#getHazard(command);
    const wouldSplitBatch = command.confirmed_resources !== undefined && this.#listResourcesAwayFrom(0).some((name) => !command.confirmed_resources.includes(name));
    const isUnconfirmed = wouldSplitBatch || (hazard !== undefined && !command.accepts_outage);
    const hasFailed = run?.result !== undefined && run.result.outcome !== 'done' && !run.isRunning;
    const needsReview = hasFailed && (isSubmitted || (!isRollback && this.#batch.digest !== this.#batchDigest));
    return h('form',
      h('h2', { id: 'command-title' }, `${verb} ${command.batch}`),
      h('fieldset', { disabled: isLocked, hidden: isSubmitted }, this.#renderFields(isRollback), h('div.stack', this.#renderEffects(command, hazard))),
      h('pre', formatCommandLine(command)),
      h('div.stack', { 'aria-live': 'polite' }, run && renderRun(run)),
      h('div.actions',
        h('button', { type: 'button', name: 'close' }, run ? 'Close' : 'Cancel'),
        needsReview && listTargetWeights(this.#kind, this.#batch, this.#status.value.status, this.#status.isStale).length > 0 &&
          h('button.solid.active', { type: 'button', name: 'retry' }, 'Review and try again'),
        !isSubmitted && !needsReview && [
          h('button', { type: 'button', name: 'dry_run', disabled: isBlocked || Boolean(command.approved_actor) }, 'Dry run'),
          h(`button.solid.${isRollback ? 'critical' : 'active'}`, { type: 'button', name: 'confirm', disabled: isBlocked || isUnconfirmed },
            command.approved_actor ? `Approve for ${command.approved_actor}` : `${verb} to ${command.weight}%`),
        ]));
  }

  #renderFields(isRollback) {
    const model = this.#status.value;
    return [
      h('div.field', `Weight at ${model.sites[1]}, now ${this.#batch.weight}%`,
        h('div.weights', this.#weights.map((weight, index) => h('label', h('input', { type: 'radio', name: 'weight', value: weight, checked: index === 0 }), `${weight}%`)))),
      h('label.field', `Reason${isRollback ? ' (optional)' : ''}, logged under ${model.caller.name}`,
        h('input', { name: 'reason', required: !isRollback, pattern: '.*\\S.*', autofocus: true, autocomplete: 'off' })),
      !isRollback && model.status.overview.requires_approval && h('label.field', 'An advance needs two operators. To approve it for another, enter their name.',
        h('input', { name: 'approved_actor', autocomplete: 'off' })),
      !isRollback && h('label.inline', h('input', { type: 'checkbox', name: 'skip_analysis' }), 'Skip the soak and the traffic analysis, but no safety check'),
    ];
  }

  #renderEffects(command, hazard) {
    const { sites, status } = this.#status.value;
    const batch = this.#batch;
    const isRollback = command.kind === 'rollback';
    const destination = sites[command.weight === 100 ? 1 : 0];
    const away = isRollback || command.weight === 100 ? this.#listResourcesAwayFrom(isRollback ? 0 : 1) : [];
    const moving = away.filter((name) => command.confirmed_resources?.includes(name) ?? true);
    const movedSinceOpening = isRollback ? away.filter((name) => !this.#shownResources.includes(name)) : [];
    const untested = command.weight === 100 ? (batch.pinned_operations ?? []).filter((pinned) => pinned.untested) : [];
    return [
      h('p', `${formatCount(batch.services.length, 'service')} will serve ${command.weight === 0 ? `all sessions at ${sites[0]}` : `${command.weight}% of sessions at ${sites[1]}`}. `,
        moving.length === 0 ? 'No resource changes its owner.' : [
          h('strong', `${formatNames(moving)} will move to ${destination}`), status.link_up ? ', with writes held for at most 5 s.' : ' only once the link is restored.',
        ]),
      movedSinceOpening.length > 0 && h('div.notice.warning', { 'data-key': 'moved' },
        h('p', `Since this dialog was opened, ${sites[1]} has taken over ${formatNames(movedSinceOpening)}. Returning only the services would split the batch.`),
        h('label.inline', h('input', { type: 'checkbox', name: 'returns_all' }), `Return every resource to ${sites[0]}`)),
      this.#status.isStale && h('p.notice.warning', 'This page has stale data. The batch may be in another state now.'),
      hazard !== undefined && h('div.notice.critical', { 'data-key': 'hazard' },
        h('p', h('strong', 'This rollback would cause an outage: '), `${hazard}.`),
        h('label.inline', h('input', { type: 'checkbox', name: 'accepts_outage' }), 'I accept the outage')),
      renderProblems(batch.problems, { shownCount: 2, hasLinks: false }),
      untested.length > 0 && h('p.notice.warning', `Never run at ${sites[1]}: ${formatNames(untested.map((pinned) => `${pinned.service} ${pinned.operation ?? ''}`.trim()))}.`),
    ];
  }
}

function renderProgress({ isAccepted, blocker }) {
  if (!isAccepted) {
    return h('p.notice.warning.progress', renderBadge('warning', 'not yet accepted'),
      ' No control node has confirmed the command, which may still arrive. If this lasts, use the command line above.');
  }
  return h('p.notice.active.progress', renderBadge('active', 'running'), ' Closing this dialog does not stop the command.', h('small', renderMessage(blocker)));
}

function renderError(error) {
  if (error instanceof RefusalError) return h('p.notice.warning.result', renderBadge('warning', 'refused'), ' ', renderMessage(`${error.message}. Nothing has changed.`));
  return h('p.notice.critical.result', renderMessage(`No result: ${error.message}. Check the batch's state before you repeat the command.`));
}

function renderResult({ outcome, reason = '', next_action: nextAction }) {
  const isAutomaticRollback = outcome === 'aborted' && reason.startsWith(automaticRollbackPrefix);
  const badge = isAutomaticRollback ? renderBadge('critical', 'rolled back automatically') : renderState(outcome);
  const text = isAutomaticRollback ? reason.slice(automaticRollbackPrefix.length) : reason;
  return h('p.notice.neutral.result', badge, ' ', renderMessage(`${text}${nextAction ? `. Next: ${nextAction}` : ''}`));
}

/** Shows both predictions: that of the dry run's own measurements, and that of earlier handoffs. */
function describeStall({ resource, median }, dryRuns = []) {
  const estimate = dryRuns.findLast((dryRun) => dryRun.resource === resource)?.predicted_stall;
  const parts = [estimate && `a stall of about ${formatDuration(estimate)}`, median && `earlier handoffs stalled for about ${formatDuration(median)}`];
  return parts.filter(Boolean).join('; ') || 'no earlier handoff predicts the stall';
}

function renderRun(run) {
  const { command, events, result, error, predictions, isRunning } = run;
  if (run.isOutdated) return h('p.notice.warning.outdated', 'The dry run is out of date. Repeat it.');
  const { stalls = [], latencies = [] } = predictions?.commands?.[0] ?? {};
  return [
    events.length > 0 && (isRunning || !command.dry_run) && h('div.events', h('div', events.map((event) => h('p', h('span.muted', formatTime(event.time)), h('span', renderMessage(event.message)))))),
    isRunning && renderProgress(run),
    error && renderError(error),
    result && !isRunning && renderResult(result),
    [...result?.warnings ?? [], ...predictions?.warnings ?? []].map((warning) => h('p.notice.warning', renderMessage(warning))),
    stalls.length + latencies.length > 0 && h('ul.predictions',
      latencies.map((latency) => h('li', `${latency.state}: the link adds ${formatNumber(latency.mean_ms)} ms on average`, latency.route && `, and ${formatNumber(latency.p99_ms)} ms to the p99 of ${latency.route}`)),
      stalls.map((stall) => h('li', `${stall.resource}: `, describeStall(stall, result?.handoffs)))),
  ];
}
