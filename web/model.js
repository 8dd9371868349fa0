// The latest answers about the fleet, indexed for the page's parts.
import { STATES, ask, count, selectedMachineName, selectedName, sinceMoved, workerLink } from "./common.js";

// What has just joined gets this long in which to be heard.
const MACHINE_GRACE_MS = 3000;
const STATE_GRACE_MS = 5000;

const indexed = (entries) => new Map(entries.map((entry) => [entry.id, entry]));

export const model = {
  version: null,
  workers: [], // In the matrix's order: by machine.
  byId: new Map(),
  byName: new Map(),
  machines: new Map(),
  machinesByName: new Map(),
  view: null,
  silent: new Map(), // By the fleet's threshold.
  neverStarted: 0, // Of those.
  unheard: new Set(), // Only those that are not silent as well.
  listed: { silent: [], unheard: [] }, // By the lists' own thresholds, and for nothing else.
  excused: new Set(),
  silentIsReliable: true,
  unheardIsReliable: true,
  joining: new Set(), // They have yet to open, and are too new for that to be trouble.
  unheardMachines: new Map(),
  excusedMachines: new Set(), // Unheard too, but nothing of theirs need run.
  stopping: new Set(), // Machines that had been told to stop when they were last heard.
  waits: { error: "connecting", history: [] },
  causes: [], // Of slow messages.
  backlogs: new Map(),
  crashLoops: new Map(),
  slow: [],
  saving: [],
  stuck: [],
  stuckChannels: 0, // `stuck` names only some of them.
  heldUp: new Set(), // The workers of those three, and of `causes`.
  history: [], // The newest first.
  historyIsCut: false,
};

let polledAt = -Infinity;

// A newcomer came after the poll before, which may be long ago in a tab that was asleep. A worker
// that has moved is one too.
function dateArrivals(entries, known) {
  for (const entry of entries) {
    const last = known.get(entry.id);
    entry.cameAfter = last?.name === entry.name && last.machine === entry.machine ? last.cameAfter : polledAt;
  }
}

const isNewer = (entry, ms) => entry !== undefined && Date.now() - entry.cameAfter < ms;

// The list of machines has one a moment before its first word.
function excuseJoiners({ view, unheard_machines: unheard }) {
  const lost = unheard.filter(({ id, unheard_for_ms: age }) => age !== null || !isNewer(model.machines.get(id), MACHINE_GRACE_MS));
  view.machines_excused += unheard.length - lost.length;
  if (view.quality === "partial" && view.machines_heard + view.machines_excused >= view.machines) view.quality = "whole";
  return lost;
}

function setMembers({ version, workers, machines: all }) {
  const machines = new Map(all.map((machine) => [machine.id, { ...machine, workers: [] }]));
  workers.forEach((worker, position) => {
    const { machine: id, machine_name: name } = worker;
    if (!machines.has(id)) machines.set(id, { id, name, hasLeft: true, workers: [] });
    machines.get(id).workers.push(worker);
    worker.position = position;
  });
  dateArrivals(workers, model.byId);
  dateArrivals(machines.values(), model.machines);
  const named = (entries) => new Map([...entries].map((entry) => [entry.name, entry]));
  Object.assign(model,
    { version, workers, machines, byName: named(workers), machinesByName: named(machines.values()), byId: indexed(workers) });
}

// A key of STATES. A worker that a reboot took is trouble of another order than one that never ran.
export const causeOf = ({ cause, incarnation }) => (cause === "never_started" && incarnation ? "not_restarted" : cause);

export async function refreshModel(thresholds) {
  const askedAt = Date.now();
  const [fleet, waits] = await Promise.all([ask("fleet", thresholds), ask("waits")]);
  if (fleet.members_version !== model.version) setMembers(await ask("members"));
  polledAt = askedAt;
  // The fleet file may have changed between the two answers. Until an agent that waits for witnesses
  // has listened to the others, what it lists says nothing of the workers.
  const hasListened = fleet.view.agent !== "waiting" || fleet.view.reliable_in_view;
  const isKnown = ({ id }) => hasListened && model.byId.has(id);
  model.view = fleet.view;
  model.excused = new Set(fleet.excused.filter((id) => isKnown({ id })));
  const isJoining = (entry) => ["never_started", "closed"].includes(causeOf(entry)) &&
    isNewer(model.byId.get(entry.id), MACHINE_GRACE_MS);
  const isFlagged = (entry) => isKnown(entry) && !isJoining(entry);
  model.joining = new Set(fleet.flagged.filter(isJoining).map(({ id }) => id));
  model.silent = indexed(fleet.flagged.filter(isFlagged));
  model.neverStarted = [...model.silent.values()].filter((entry) => causeOf(entry) === "never_started").length;
  model.silentIsReliable = fleet.silent_reliable_in_view;
  model.unheardIsReliable = fleet.unheard_reliable_in_view;
  const isOnlyUnheard = ({ id }) => model.unheardIsReliable && isKnown({ id }) && !model.silent.has(id) &&
    !isNewer(model.byId.get(id), STATE_GRACE_MS);
  model.unheard = new Set(fleet.flagged_unheard.filter((id) => isOnlyUnheard({ id })));
  model.listed = { silent: fleet.silent.filter(isFlagged), unheard: fleet.unheard.filter(isOnlyUnheard) };
  model.unheardMachines = indexed(hasListened ? excuseJoiners(fleet) : []);
  model.excusedMachines = new Set(fleet.excused_machines);
  model.stopping = new Set(fleet.stopping);
  model.waits = waits;
  // A worker that has retired holds up nothing, and another may have its name.
  model.causes = (waits.causes ?? []).filter(({ kind, worker_id: id }) => kind !== "worker" || model.byId.has(id));
  model.backlogs = indexed(fleet.backlogs.filter(isKnown));
  model.crashLoops = indexed(fleet.crash_loops.filter(isKnown));
  model.slow = fleet.slow.filter(isKnown).sort((a, b) => b.wait_ms - a.wait_ms);
  model.saving = fleet.saving.filter(isKnown);
  model.stuck = fleet.stuck;
  model.stuckChannels = fleet.stuck_channels;
  model.heldUp = new Set([
    ...[...model.slow, ...model.saving].map(({ id }) => id),
    ...model.causes.map(({ worker_id: id }) => id),
    // Only this machine's channels are known, and a silent receiver is flagged itself.
    ...model.stuck.filter(({ receiver }) => !model.silent.has(receiver)).flatMap(({ sender, receiver }) => [sender, receiver]),
  ].filter((id) => isKnown({ id }) && !model.silent.has(id)));
  model.history = fleet.history;
  model.historyIsCut = fleet.history_is_cut;
}

export const CANNOT_TELL = "This cannot be told now: this machine's own view is not reliable.";

export const isTrusted = () => ["whole", "partial", "in_view"].includes(model.view.quality);

// What is known of a machine that is unheard.
export const FATES = {
  lost: "Down or cut off, and perhaps still running",
  unmet: "Not heard since this agent started",
  stopped: "Stopped cleanly",
};
export const fateOf = ({ id, unheard_for_ms: age }) => (model.stopping.has(id) ? "stopped" : age === null ? "unmet" : "lost");

export const unheardShare = () =>
  `${count(model.unheardMachines.size)} of ${count(model.view.machines - model.view.machines_excused)} machines`;

// Finding no trouble means that there is none only in a view that can be trusted.
export const allClear = (words) => (isTrusted() ? words : CANNOT_TELL);

// A key of STATES.
export function stateOf(id) {
  if (model.silent.has(id)) return causeOf(model.silent.get(id));
  if (model.excused.has(id)) return "excused";
  if (model.joining.has(id)) return "joining";
  if (!isTrusted()) return "unknown";
  if (model.crashLoops.has(id)) return "crash_loop";
  if (model.backlogs.has(id)) return "backlog";
  if (model.heldUp.has(id)) return "held_up";
  return model.unheard.has(id) ? "unheard" : "none";
}

// The API has only "#id" for one whose column was reused before the dashboard started.
export const formerName = (name) => (name.startsWith("#") ? `retired worker ${name}` : name);

// A backlog's count is the newer one.
export const unreadOf = ({ id, unread }) => model.backlogs.get(id)?.unread ?? unread;

// A worker that has been retired has no panel to link to.
export const linkTo = (id, name = `worker ${id}`) => (model.byId.has(id) ? workerLink(model.byId.get(id)) : formerName(name));

export const causesIn = (worker) => model.causes.filter(({ worker_id: id }) => id === worker.id);
export const causesOn = ({ name }) => model.causes.filter(({ machines }) => machines?.includes(name));

export const selectedWorker = () => model.byName.get(selectedName());
export const selectedMachine = () => model.machinesByName.get(selectedMachineName());

export const describeWorker = ({ id, name, machine_name }) =>
  `${name} on ${machine_name}${sinceMoved(model.silent.get(id) ?? {})}: ${STATES[stateOf(id)].label}`;
