// The latest answers about the fleet, indexed for the page's parts.
import { ask, selectedName, workerLink } from "./common.js";

const indexed = (entries) => new Map(entries.map((entry) => [entry.id, entry]));

export const model = {
  version: null,
  workers: [], // In the matrix's order: by machine.
  byId: new Map(),
  byName: new Map(),
  machines: new Map(),
  view: null,
  silent: new Map(), // By the fleet's threshold.
  unheard: new Set(), // Only those that are not silent as well.
  listed: { silent: [], unheard: [] }, // By the lists' own thresholds, and for nothing else.
  excused: new Set(),
  unheardIsReliable: true,
  unheardMachines: new Map(),
  backlogs: new Map(),
  crashLoops: new Map(),
  slow: [],
  stuck: [],
  stuckChannels: 0, // `stuck` names only some of them.
  heldUp: new Set(), // The workers of those two.
  history: [], // The newest first.
  historyIsCut: false,
};

function setMembers({ version, workers, machines: all }) {
  const machines = new Map(all.map((machine) => [machine.id, { ...machine, workers: [] }]));
  workers.forEach((worker, position) => {
    const { machine: id, machine_name: name } = worker;
    if (!machines.has(id)) machines.set(id, { id, name, workers: [] });
    machines.get(id).workers.push(worker);
    worker.position = position;
  });
  const byName = new Map(workers.map((worker) => [worker.name, worker]));
  Object.assign(model, { version, workers, machines, byName, byId: indexed(workers) });
}

export async function refreshModel(thresholds) {
  const fleet = await ask("fleet", thresholds);
  if (fleet.members_version !== model.version) setMembers(await ask("members"));
  // The fleet file may have changed between the two answers. An agent that waits for witnesses has
  // heard nobody yet, so what it lists says nothing of the workers.
  const hasListened = fleet.view.agent !== "waiting";
  const isKnown = ({ id }) => hasListened && model.byId.has(id);
  model.view = fleet.view;
  model.excused = new Set(fleet.excused.filter((id) => isKnown({ id })));
  model.silent = indexed(fleet.flagged.filter(isKnown));
  model.unheardIsReliable = fleet.unheard_reliable;
  const isOnlyUnheard = ({ id }) => model.unheardIsReliable && isKnown({ id }) && !model.silent.has(id);
  model.unheard = new Set(fleet.flagged_unheard.filter((id) => isOnlyUnheard({ id })));
  model.listed = { silent: fleet.silent.filter(isKnown), unheard: fleet.unheard.filter(isOnlyUnheard) };
  model.unheardMachines = indexed(hasListened ? fleet.unheard_machines : []);
  model.backlogs = indexed(fleet.backlogs.filter(isKnown));
  model.crashLoops = indexed(fleet.crash_loops.filter(isKnown));
  model.slow = fleet.slow.filter(isKnown).sort((a, b) => b.wait_ms - a.wait_ms);
  model.stuck = fleet.stuck;
  model.stuckChannels = fleet.stuck_channels;
  model.heldUp = new Set([
    ...model.slow.map(({ id }) => id),
    ...model.stuck.flatMap(({ sender, receiver }) => [sender, receiver]),
  ].filter((id) => isKnown({ id }) && !model.silent.has(id)));
  model.history = fleet.history;
  model.historyIsCut = fleet.history_is_cut;
}

export const CANNOT_TELL = "This cannot be told now: this machine's own view is not reliable.";

export const isTrusted = () => ["whole", "partial"].includes(model.view.quality);

// Finding no trouble means that there is none only in a view that can be trusted.
export const allClear = (words) => (isTrusted() ? words : CANNOT_TELL);

// A key of STATES.
export function stateOf(id) {
  if (model.silent.has(id)) return model.silent.get(id).cause;
  if (model.excused.has(id)) return "excused";
  if (!isTrusted()) return "unknown";
  if (model.crashLoops.has(id)) return "crash_loop";
  if (model.backlogs.has(id)) return "backlog";
  if (model.heldUp.has(id)) return "held_up";
  return model.unheard.has(id) ? "unheard" : "none";
}

// A worker that has been retired has no panel to link to.
export const linkTo = (id, name = `worker ${id}`) => (model.byId.has(id) ? workerLink(model.byId.get(id)) : name);

export const selectedWorker = () => model.byName.get(selectedName());
