// The selected machine, and its workers.
import { badge, duration, element, note, plural, rankOf, selectedMachineName, table, workerLink } from "./common.js";
import { FATES, allClear, causesOn, fateOf, isTrusted, model, selectedMachine, stateOf } from "./model.js";
import { CAUSE_HEADINGS, causeRow } from "./waits.js";

function workerRow(worker) {
  const moved = model.silent.get(worker.id)?.moved_since ? [element("small", { className: "whose" }, "before it moved here")] : [];
  return [workerLink(worker), element("span", {}, badge(stateOf(worker.id)), ...moved)];
}

function agentFacts({ id }, lost) {
  const { versions = [], started_lately: started = [], error } = model.waits;
  const isUnheard = lost || model.excusedMachines.has(id);
  const state = model.stopping.has(id) ? (isUnheard ? "stopped cleanly" : "stopping")
    : isUnheard ? "not heard" : started.includes(id) ? "running, started in the last 10 min" : "running";
  const pairs = [["Its agent", isTrusted() ? state : "not known"],
    ["Version", versions.find(({ machines }) => machines.includes(id))?.version ?? (error ? `not known: ${error}` : "not known")]];
  return element("dl", {}, ...pairs.flatMap(([term, value]) => [element("dt", {}, term), element("dd", {}, value)]));
}

export function machinePanel() {
  const machine = selectedMachine();
  if (!machine) return [element("h2", {}, "Machine"), note(`The fleet has no machine named ${selectedMachineName()}.`)];
  const lost = model.unheardMachines.get(machine.id);
  const workers = [...machine.workers].sort((a, b) => rankOf(stateOf(a.id)) - rankOf(stateOf(b.id)));
  const causes = causesOn(machine);
  return [
    element("h2", {}, machine.name, element("small", {}, `a machine with ${plural(workers.length, "worker")}`),
      ...(lost ? [badge("machine_unheard")] : [])),
    ...(lost ? [note(allClear(`${FATES[fateOf(lost)]}. Unheard for: ${duration(lost.unheard_for_ms)}.`))] : []),
    ...(machine.hasLeft ? [note("It has left the fleet. Its workers stay until they start elsewhere or are retired.")] : [agentFacts(machine, lost)]),
    ...(causes.length > 0 ? [element("div", {}, table(CAUSE_HEADINGS, causes.map(causeRow)))] : []),
    ...(workers.length > 0 ? [table(["Worker", "State"], workers.map(workerRow))] : []),
  ];
}
