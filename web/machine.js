// The selected machine, and its workers.
import { badge, duration, element, note, plural, rankOf, selectedMachineName, table, workerLink } from "./common.js";
import { allClear, model, selectedMachine, stateOf } from "./model.js";

function workerRow(worker) {
  const moved = model.silent.get(worker.id)?.moved_since ? [element("small", { className: "whose" }, "before it moved here")] : [];
  return [workerLink(worker), element("span", {}, badge(stateOf(worker.id)), ...moved)];
}

export function machinePanel() {
  const machine = selectedMachine();
  if (!machine) return [element("h2", {}, "Machine"), note(`The fleet has no machine named ${selectedMachineName()}.`)];
  const lost = model.unheardMachines.get(machine.id);
  const workers = [...machine.workers].sort((a, b) => rankOf(stateOf(a.id)) - rankOf(stateOf(b.id)));
  return [
    element("h2", {}, machine.name, element("small", {}, `a machine with ${plural(workers.length, "worker")}`),
      ...(lost ? [badge("machine_unheard")] : [])),
    ...(lost ? [note(allClear(`Down or cut off, and perhaps still running. Unheard for: ${duration(lost.unheard_for_ms)}.`))] : []),
    ...(machine.hasLeft ? [note("It has left the fleet. Its workers stay until they start elsewhere or are retired.")] : []),
    ...(workers.length > 0 ? [table(["Worker", "State"], workers.map(workerRow))] : []),
  ];
}
