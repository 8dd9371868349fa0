// Finds the workers that have every word in their own or their machine's name.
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

function find(text) {
  const words = text.split(/\s+/);
  const isExact = (worker) => [text, ...words].includes(worker.name.toLowerCase());
  return model.workers
    .filter(({ name, machine_name }) => words.every((word) => `${name} ${machine_name}`.toLowerCase().includes(word)))
    .sort((a, b) => isExact(b) - isExact(a));
}

const option = (worker, index) =>
  element("div", { id: `option-${index}`, role: "option", ariaSelected: index === active },
    Object.assign(workerLink(worker), { tabIndex: -1 }), element("small", {}, worker.machine_name),
    badge(stateOf(worker.id)));

export function drawSearch() {
  const text = input.value.trim().toLowerCase();
  found = text ? find(text) : null;
  highlight(found);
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
