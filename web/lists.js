// The tables of silent workers and of those whose state is unheard.
import {
  badge, byId, count, duration, element, located, machineLink, note, plural, rankOf, render, sinceMoved, table, workerLink,
} from "./common.js";
import { CANNOT_TELL, allClear, causeOf, isTrusted, model, unreadOf } from "./model.js";

const MAX_ROWS = 100;

const expanded = new Set();

export function drawList(id, headings, entries, toRow, footnote) {
  const rest = expanded.has(id) ? 0 : entries.length - MAX_ROWS;
  byId(id).onclick = ({ target }) => {
    if (!target.matches("button")) return;
    expanded.add(id);
    drawList(id, headings, entries, toRow, footnote);
  };
  render(byId(id),
    ...(entries.length > 0 ? [table(headings, (rest > 0 ? entries.slice(0, MAX_ROWS) : entries).map(toRow))] : []),
    ...(rest > 0 ? [element("button", {}, `Show ${count(rest)} more`)] : []),
    ...(footnote ? [note(footnote)] : []));
}

// An unheard machine is one line, so that a partition does not bury the single failures.
function silentEntries(silent) {
  const lostMachines = [...model.unheardMachines.values()].map(({ id, name, unheard_for_ms }) =>
    ({ machine: name, isStopped: model.stopping.has(id), cause: "machine_unheard", silent_for_ms: unheard_for_ms }));
  const workers = silent.filter(({ id, cause }) =>
    cause !== "machine_unheard" || !model.unheardMachines.has(model.byId.get(id).machine));
  const rank = (entry) => rankOf(causeOf(entry));
  return [...workers.sort((a, b) => a.id - b.id), ...lostMachines].sort((a, b) => rank(a) - rank(b));
}

function silentRow(entry) {
  const cause = entry.isStopped ? element("span", { className: "badge stopped" }, "stopped cleanly") : badge(causeOf(entry));
  const verdict = [cause, duration(entry.silent_for_ms)];
  const worker = model.byId.get(entry.id);
  const saved = entry.copies > 0 ? `, state kept on ${plural(entry.copies, "machine")}` : "";
  if (!worker) return [element("span", {}, "machine ", machineLink(entry.machine)), ...verdict, "–"];
  return [located(workerLink(worker), worker.machine_name + sinceMoved(entry) + saved), ...verdict, count(unreadOf(entry))];
}

function unheardRow({ id, unheard_for_ms, unread }) {
  const worker = model.byId.get(id);
  return [located(workerLink(worker), worker.machine_name), duration(unheard_for_ms), count(unreadOf({ id, unread }))];
}

function drawSilent() {
  const least = Number(byId("silent-after").value);
  // The default is the fleet's own threshold, and hides nothing.
  const further = least > 0 ? model.listed.silent.filter(({ id }) => !model.silent.has(id)) : [];
  const all = silentEntries([...model.silent.values(), ...further]);
  const listed = all.filter(({ silent_for_ms }) => (silent_for_ms ?? Infinity) >= least);
  const hidden = all.length - listed.length;
  drawList("silent", ["Worker", "Cause", "Silent for", "Unread"], listed, silentRow,
    isTrusted() && !model.silentIsReliable
      ? "This list is not reliable now. A long round trip, a pause or a new worker may change it."
      : all.length === 0 ? allClear("No worker is silent.")
        : hidden > 0 && `Not listed: ${count(hidden)} silent for less than ${duration(least)}.`);
}

export function drawLists() {
  drawSilent();
  drawList("unheard", ["Worker", "Unheard for", "Unread"],
    model.listed.unheard.sort((a, b) => (b.unheard_for_ms ?? 1e15) - (a.unheard_for_ms ?? 1e15)),
    unheardRow,
    !model.unheardIsReliable ? CANNOT_TELL : model.listed.unheard.length === 0 &&
      allClear(`Every live worker was heard from within ${duration(Number(byId("unheard-after").value))}.`));
}
