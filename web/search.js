// Finds the workers that have every word in their own or their machine's name, and the machines
// that have no worker to stand for them.
import { badge, byId, count, element, note, render, workerLink } from "./common.js";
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
  const bare = [...model.machines.values()].filter(({ workers }) => workers.length === 0)
    .map(({ id, name }) => ({ name, machine: id, machine_name: name, isMachine: true }));
  return [...model.workers, ...bare]
    .filter(({ name, machine_name }) => words.every((word) => `${name} ${machine_name}`.toLowerCase().includes(word)))
    .sort((a, b) => exactness(b) - exactness(a));
}

const machineCells = ({ name, machine }) => [element("span", {}, name), element("small", {}, "has no workers"),
  ...(model.unheardMachines.has(machine) ? [badge("machine_unheard")] : [])];

const workerCells = (worker) => [Object.assign(workerLink(worker), { tabIndex: -1 }),
  element("small", {}, worker.machine_name), badge(stateOf(worker.id))];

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
