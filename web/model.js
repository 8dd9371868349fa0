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
  silent: new Map(), // Every flagged worker, whatever the list's threshold.
  unheard: new Map(), // Only those that are not silent as well.
  excused: new Set(),
  unheardIsReliable: true,
  unheardMachines: new Map(),
  backlogs: new Map(),
  crashLoops: new Map(),
  slow: [],
  history: [], // The newest first.
  historyIsCut: false,
};

function setMembers({ version, workers }) {
  const machines = new Map();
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
  // The fleet file may have changed between the two answers.
  const isMember = ({ id }) => model.byId.has(id);
  model.view = fleet.view;
  model.excused = new Set(fleet.excused.filter((id) => isMember({ id })));
  model.silent = indexed([...fleet.silent, ...fleet.flagged].filter(isMember));
  model.unheard = indexed(fleet.unheard.filter((one) => isMember(one) && !model.silent.has(one.id)));
  model.unheardMachines = indexed(fleet.unheard_machines);
  model.unheardIsReliable = fleet.unheard_reliable;
  if (!model.unheardIsReliable) model.unheard.clear();
  model.backlogs = indexed(fleet.backlogs.filter(isMember));
  model.crashLoops = indexed(fleet.crash_loops.filter(isMember));
  model.slow = fleet.slow.filter(isMember).sort((a, b) => b.wait_ms - a.wait_ms);
  model.history = fleet.history;
  model.historyIsCut = fleet.history_is_cut;
}

// A key of STATES.
export function stateOf(id) {
  if (model.silent.has(id)) return model.silent.get(id).cause;
  if (model.excused.has(id)) return "excused";
  if (model.crashLoops.has(id)) return "crash_loop";
  if (model.backlogs.has(id)) return "backlog";
  return model.unheard.has(id) ? "unheard" : "none";
}

// A worker that has been retired has no name here.
export const linkTo = (id) => (model.byId.has(id) ? workerLink(model.byId.get(id)) : `worker ${id}`);

export const selectedWorker = () => model.byName.get(selectedName());
