// Finds the workers that have every word in their own or their machine's name. A word that is a
// machine's whole name stands for that machine alone, so that "m2" does not find "m20".
import { badge, byId, count, element, machineLink, note, plural, render, workerLink } from "./common.js";
import { highlight } from "./fleet.js";
import { model, stateOf } from "./model.js";

const BATCH = 50; // More rows are made as the end of the list comes near.
const STEPS = { ArrowDown: 1, ArrowUp: -1, PageDown: 10, PageUp: -10 };
const input = byId("search");
const options = byId("options");

let found = null;
let active = 0;
let shown = BATCH;

function find(typed) {
  const text = typed.toLowerCase();
  const words = text.split(/\s+/);
  // Two names may differ only in case.
  const exactness = ({ name }) =>
    [text, ...words].includes(name.toLowerCase()) + [typed, ...typed.split(/\s+/)].includes(name);
  const machines = [...model.machines.values()];
  const wholeNames = new Set(machines.map(({ name }) => name.toLowerCase()));
  const isOn = (machine, word) => (wholeNames.has(word) ? machine.toLowerCase() === word : machine.toLowerCase().includes(word));
  // Otherwise a machine's workers stand for it.
  const isListed = (machine) => exactness(machine) > 0 || machine.workers.length === 0;
  return [
    ...model.workers.filter(({ name, machine_name }) =>
      words.every((word) => name.toLowerCase().includes(word) || isOn(machine_name, word))),
    ...machines.filter((machine) => isListed(machine) && words.every((word) => isOn(machine.name, word)))
      .map((machine) => ({ ...machine, machine: machine.id, isMachine: true })),
  ].sort((a, b) => exactness(b) - exactness(a));
}

const untabbed = (link) => Object.assign(link, { tabIndex: -1 });

const machineCells = ({ name, machine, workers }) => [untabbed(machineLink(name)),
  element("small", {}, `a machine with ${plural(workers.length, "worker")}`),
  ...(model.unheardMachines.has(machine) ? [badge("machine_unheard")] : [])];

const workerCells = (worker) => [untabbed(workerLink(worker)),
  element("small", {}, untabbed(machineLink(worker.machine_name))), badge(stateOf(worker.id))];

const option = (entry, index) =>
  element("div", { id: `option-${index}`, role: "option", ariaSelected: index === active },
    ...(entry.isMachine ? machineCells(entry) : workerCells(entry)));

export function drawSearch() {
  const text = input.value.trim();
  found = text ? find(text) : null;
  highlight(found?.map(({ machine }) => machine));
  byId("matches").hidden = !found;
  active = Math.max(0, Math.min(active, (found?.length ?? 0) - 1));
  shown = Math.max(shown, active + BATCH / 2);
  render(options, ...(found ?? []).slice(0, shown).map(option));
  render(byId("found"), note(`${count(found?.length ?? 0)} found`));
  input.ariaExpanded = !!found;
  input.setAttribute("aria-activedescendant", options.children[active]?.id ?? "");
}

function startOver() {
  [active, shown, options.scrollTop] = [0, BATCH, 0];
  drawSearch();
}

function clear() {
  input.value = "";
  startOver();
}

input.oninput = startOver;
input.onkeydown = (event) => {
  if (event.key === "Enter") options.children[active]?.firstChild.click();
  if (event.key === "Escape") clear();
  if (!(event.key in STEPS)) return;
  event.preventDefault();
  active += STEPS[event.key];
  drawSearch();
  options.children[active]?.scrollIntoView({ block: "nearest" });
};
options.onscroll = () => {
  if (options.scrollTop + 2 * options.clientHeight < options.scrollHeight || !(shown < found?.length)) return;
  shown *= 2;
  drawSearch();
};
// The link must still be in the page when the browser follows it.
options.onclick = (event) => event.target.closest("a") && setTimeout(clear);
document.onkeydown = (event) => {
  if (event.key !== "/" || event.target === input) return;
  event.preventDefault();
  input.focus();
};
