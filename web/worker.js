// The selected worker: its life, who knows most about it, and who read its last messages.
import {
  STATES, ask, badge, byId, count, duration, element, located, note, plural, render, selectedName, table,
} from "./common.js";
import { feedersOf, historyRows, incidentCells, streakOf, trend } from "./health.js";
import { linkTo, model, selectedWorker, stateOf } from "./model.js";

const ago = (ms) => (ms === null ? "not known" : `${duration(ms)} ago`);
const heading = (title, explanation) => element("h3", {}, title, element("small", {}, explanation));

// Agents keep what a worker published, whatever anyone has heard of it.
function savedState({ stamp, bytes, machines, newer, out_of_reach, error }, presence) {
  if (error) return [["Published state", `not known: ${error}`]];
  if (!stamp) return newer || out_of_reach ? [["Published state", "out of reach"]] : [];
  const earlier = stamp.incarnation < presence.incarnation ? ", of an earlier incarnation" : "";
  return [["Published state", `${plural(bytes, "byte")}${earlier}`],
    ["Kept on", element("div", {}, ...machines.map((name) => element("div", {}, name)))],
    ...(newer || out_of_reach ? [["A newer version", `${newer ? "is" : "may be"} out of reach`]] : [])];
}

function facts({ presence, newest, published, busy_for_ms }) {
  const hasState = published.stamp || published.newer || published.out_of_reach || published.error;
  const [loop, backlog] = [model.crashLoops.get(presence.id), model.backlogs.get(presence.id)];
  const pairs = [
    ["Last sign of life", presence.incarnation ? ago(presence.silent_for_ms) : "none known"],
    ["Its agent last reported", ago(presence.report_age_ms)],
    ...(busy_for_ms ? [["Says it is busy", `for ${duration(busy_for_ms)} more`]] : []),
    ["State last heard", presence.unheard_for_ms !== null || hasState || newest ? ago(presence.unheard_for_ms) : "never"],
    ...savedState(published, presence),
    ["Newest event", newest?.incarnation === presence.incarnation && newest ? count(newest.event)
      : "none known"],
    ["Incarnation", presence.incarnation ?? "none known"],
    ["Restarts", count(presence.restarts)],
    ...(loop ? [["Crash loop", streakOf(loop)]] : []),
    ["Unread messages", count(presence.unread)],
    ...(backlog ? [["Oldest unread", duration(backlog.oldest_unread_ms)], ["Trend", trend(backlog)],
      ["Filled by", feedersOf(backlog)]] : []),
  ];
  return element("dl", {}, ...pairs.flatMap(([term, value]) =>
    [element("dt", {}, term), element("dd", {}, value)]));
}

function fedBacklogs(id) {
  const rows = [...model.backlogs.values()].flatMap((backlog) =>
    backlog.feeders.filter((feeder) => feeder.id === id).map(({ unread }) =>
      [linkTo(backlog.id), count(unread), duration(backlog.oldest_unread_ms)]));
  if (rows.length === 0) return [];
  return [element("div", {}, heading("Feeds backlogs", "as one of their top senders"),
    table(["Worker", "Its part", "Oldest"], rows))];
}

function ownHistory({ history }) {
  if (history.length === 0) return [];
  return [element("div", {}, heading("History", "of it and its machine"),
    table(["What", "When"], historyRows(history).map(incidentCells)))];
}

function ranking(title, explanation, holders, column, figure) {
  const rows = holders.map((holder) => [located(linkTo(holder.id), model.byId.get(holder.id)?.machine_name ?? ""),
    figure(holder), element("span", {}, duration(holder.age_ms), ...(holder.behind
      ? [element("small", { className: "behind warning" }, `as of ${ago(holder.feed_age_ms)}`)] : []))]);
  return [
    heading(title, explanation),
    rows.length > 0 ? table(["Worker", column, "Age"], rows) : note("None is known."),
  ];
}

// Unlike a holder, a keeper may well have the state of an earlier incarnation.
function keepersOf({ freshest: { keepers }, presence }) {
  const event = ({ stamp }) => (stamp === null ? "unchecked"
    : (stamp.incarnation < presence.incarnation ? "earlier, " : "") + count(stamp.event));
  return keepers.length > 0 ? ranking("Keepers", "say that they keep its state", keepers, "Event", event) : [];
}

function lostReader(reader) {
  if (!reader) return [];
  const name = model.byId.get(reader.id)?.name ?? `Worker ${reader.id}`;
  return [element("p", { className: "note warning" }, `${name} read it last, at send ` +
    `${count(reader.send_count)}, but has since gone silent or restarted.`)];
}

const machinesBehind = ({ machines_behind: behind }) => (behind === 0 ? []
  : [element("p", { className: "note warning" },
    `News from ${plural(behind, "machine")} is behind, so there may be better ones than those below.`)]);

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
  const { cause, excused } = answer.presence;
  const state = excused ? "excused" : cause !== "none" ? cause : stateOf(worker.id);
  render(byId("worker"),
    element("h2", {}, worker.name, element("small", {}, `on ${worker.machine_name}`), badge(state)),
    note(STATES[state].meaning),
    facts(answer),
    ...fedBacklogs(worker.id),
    ...machinesBehind(answer.freshest),
    ...keepersOf(answer),
    ...rankings(answer.freshest),
    ...previousIncarnation(answer.previous),
    ...ownHistory(answer));
}

// On a small screen the panel may be far from the link or cell that picked the worker.
export function revealWorker() {
  const { top } = byId("worker-panel").getBoundingClientRect();
  if (selectedName() && (top < 0 || top > innerHeight / 2)) byId("worker-panel").scrollIntoView();
}
