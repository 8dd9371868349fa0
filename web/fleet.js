// The machines as tiles. They are built once for each fleet file; a refresh only changes classes and order.
import { STATES, badge, byId, count, element, machineHash, rankOf, selectedName, workerHash } from "./common.js";
import { shorten } from "./labels.js";
import { causesOn, describeWorker, model, selectedMachine, selectedWorker, stateOf } from "./model.js";

const MOST_NAMED = 80;
const LONGEST_LABEL = 12;

let builtFor = null;
const tiles = new Map();
const squares = new Map();

function densityOf(workers, machines) {
  if (workers <= 120 && machines <= 16) return "roomy";
  if (workers <= 340 && machines <= 42) return "large";
  return workers <= 800 && machines <= 80 ? "medium" : "dense";
}

function buildTile(machine, label) {
  const group = element("div", { className: "workers" });
  // Twice as wide as high, up to a width that fits the panel.
  const columns = Math.ceil(Math.sqrt(2 * machine.workers.length));
  group.style.setProperty("--columns", Math.max(1, Math.min(columns, 16)));
  for (const worker of machine.workers) {
    squares.set(worker, group.appendChild(element("a", { href: workerHash(worker), tabIndex: -1 })));
  }
  const mark = machine.hasLeft ? " (left)" : "";
  const tile = element("div", { className: "machine", title: machine.name + mark },
    element("span", {}, label + mark), group);
  tile.onclick = ({ target }) => {
    if (!target.matches("a")) location.hash = machineHash(machine.name);
  };
  tiles.set(machine.id, tile);
  return tile;
}

const levelOf = ({ level, newest_level: newest }) =>
  (level === 0 ? [] : [level < newest ? `level ${level} until it is finalized` : `level ${level}`]);

export function drawFleet() {
  if (builtFor !== model.version) {
    builtFor = model.version;
    tiles.clear();
    squares.clear();
    byId("fleet").className = densityOf(model.workers.length, model.machines.size);
    const machines = [...model.machines.values()];
    const labels = machines.length > MOST_NAMED ? []
      : shorten(machines.map(({ name }) => name), (text) => text.length <= LONGEST_LABEL);
    byId("fleet").classList.toggle("nameless", labels.length === 0);
    byId("fleet").replaceChildren(...machines.map((machine, index) => buildTile(machine, labels[index] ?? "")));
  }
  for (const [id, tile] of tiles) {
    const isLost = model.unheardMachines.has(id);
    const isBlamed = causesOn(model.machines.get(id)).length > 0;
    const states = [isLost ? "machine_unheard" : isBlamed ? "held_up" : "none", ...model.machines.get(id).workers.map((worker) => stateOf(worker.id))];
    tile.style.setProperty("--rank", Math.min(...states.map(rankOf)));
    tile.classList.toggle("lost", isLost);
    tile.classList.toggle("stopped", model.stopping.has(id));
    tile.classList.toggle("blamed", isBlamed);
    tile.classList.toggle("picked", id === selectedWorker()?.machine);
  }
  const { versions = [], started_lately: started = [] } = model.waits;
  byId("versions").textContent = [...versions.map(({ version, machines }) => `${count(machines.length)} on ${version}`),
    ...(started.length > 0 ? [`${count(started.length)} started in the last 10 min`] : []), ...levelOf(model.view)].join(", ");
  const selected = selectedName();
  for (const [worker, square] of squares) {
    const title = describeWorker(worker);
    if (square.title !== title) Object.assign(square, { className: stateOf(worker.id), title });
    square.classList.toggle("selected", worker.name === selected);
  }
}

// Fades all machines but those, or else all but the selected one, if there is one.
export function highlight(machines = selectedMachine() && [selectedMachine().id]) {
  const wanted = new Set(machines);
  for (const [id, tile] of tiles) tile.classList.toggle("faded", !!machines && !wanted.has(id));
}

byId("fleet-legend").append(...Object.keys(STATES).map(badge));
