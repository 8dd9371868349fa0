// The selected worker: its life, who knows most about it, and who read its last messages.
import {
  STATES, ask, badge, byId, count, duration, element, note, render, selectedName, table, workerLink,
} from "./common.js";
import { model, selectedWorker, stateOf } from "./model.js";

function facts({ presence, newest }) {
  const pairs = [
    ["Last sign of life", presence.incarnation ? `${duration(presence.silent_for_ms)} ago` : "none"],
    ["State last heard", newest ? `${duration(presence.unheard_for_ms)} ago` : "never"],
    ["Newest event", newest?.incarnation === presence.incarnation && newest ? count(newest.event)
      : "none known"],
    ["Incarnation", presence.incarnation ?? "none known"],
    ["Restarts", count(presence.restarts)],
    ["Unread messages", count(presence.unread)],
  ];
  return element("dl", {}, ...pairs.flatMap(([term, value]) =>
    [element("dt", {}, term), element("dd", {}, value)]));
}

function ranking(title, explanation, holders, heading, figure) {
  const rows = holders.map((holder) => {
    const worker = model.byId.get(holder.id);
    return [worker ? workerLink(worker) : `worker ${holder.id}`, worker?.machine_name ?? "",
      figure(holder), duration(holder.age_ms)];
  });
  return [
    element("h3", {}, title, element("small", {}, explanation)),
    rows.length > 0 ? table(["Worker", "Machine", heading, "Age"], rows) : note("None is known."),
  ];
}

function lostReader(reader) {
  if (!reader) return [];
  const name = model.byId.get(reader.id)?.name ?? `Worker ${reader.id}`;
  return [element("p", { className: "note warning" }, `${name} read it last, at send ` +
    `${count(reader.send_count)}, but has since gone silent or restarted.`)];
}

function rankings({ holders, readers, lost_reader }) {
  return [
    ...ranking("Best holders", "know its newest events", holders, "Event",
      ({ stamp }) => count(stamp.event)),
    ...ranking("Last readers", "read its latest messages", readers, "Send",
      ({ send_count }) => count(send_count)),
    ...lostReader(lost_reader),
  ];
}

function previousIncarnation(previous) {
  const incarnation = (previous.holders[0] ?? previous.lost_reader)?.stamp?.incarnation;
  if (!incarnation) return [];
  return [element("div", { className: "previous" }, note(`Previous incarnation, ${incarnation}`),
    ...rankings(previous))];
}

export async function refreshWorker() {
  const worker = selectedWorker();
  if (!worker) {
    const hint = selectedName() ? `The fleet has no worker named ${selectedName()}.`
      : "Pick a worker to see its best holders and last readers.";
    return render(byId("worker"), element("h2", {}, "Worker"), note(hint));
  }
  const answer = await ask("worker", { name: worker.name });
  const { cause } = answer.presence;
  const state = cause !== "none" ? cause : stateOf(worker.id);
  render(byId("worker"),
    element("h2", {}, worker.name, element("small", {}, `on ${worker.machine_name}`), badge(state)),
    note(STATES[state].meaning),
    facts(answer),
    ...rankings(answer.freshest),
    ...previousIncarnation(answer.previous));
}
