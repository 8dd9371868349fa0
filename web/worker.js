// The selected worker: its life, who knows most about it, and who read its last messages.
import {
  STATES, ask, badge, byId, count, duration, element, isEarlier, located, machineLink, note, plural, render,
  selectedMachineName, selectedName, sinceMoved, table,
} from "./common.js";
import {
  SAVING_HEADINGS, SLOW_HEADINGS, STUCK_HEADINGS, feedersOf, gapNote, incidentRow, oldestOf, savingAdvice, savingRow,
  slowRow, streakOf, stuckRow, trend,
} from "./health.js";
import { machinePanel } from "./machine.js";
import { causeOf, causesIn, formerName, isTrusted, linkTo, model, selectedWorker, stateOf, unreadOf } from "./model.js";
import { CAUSE_HEADINGS, causeRow } from "./waits.js";

const ago = (ms) => (ms === null ? "not known" : `${duration(ms)} ago`);
const heading = (title, explanation) => element("h3", {}, title, element("small", {}, explanation));

// Agents keep what a worker published, whatever anyone has heard of it.
function savedState({ stamp, bytes, machines, newer, out_of_reach, error }, presence) {
  if (error) return [["Published state", `not known: ${error}`]];
  if (!stamp) return newer || out_of_reach ? [["Published state", "out of reach"]] : [];
  const earlier = isEarlier(stamp, presence) ? ", of an earlier incarnation" : "";
  return [["Published state", `${bytes === null ? "a log" : plural(bytes, "byte")}${earlier}`],
    ["Kept on", element("div", {}, ...machines.map((name) => element("div", {}, name)))],
    ["Version", `event ${count(stamp.event)} of incarnation ${stamp.incarnation}`],
    ...(newer || out_of_reach ? [["A newer version", `${newer ? "is" : "may be"} out of reach`]] : [])];
}

// Only the worker's own machine knows these.
const queueFacts = ({ spilled_bytes, disk_wait_ms, refusals, stuck_channels }) => [
  [spilled_bytes, "Unread on disk", plural(spilled_bytes, "byte")],
  [disk_wait_ms, "Waiting for its disk", `for ${duration(disk_wait_ms)}`],
  [refusals, "Sends refused", count(refusals)],
  [stuck_channels, "Stuck channels from it", count(stuck_channels)],
].filter(([figure]) => figure > 0).map(([, ...pair]) => pair);

function facts({ presence, newest, published, busy_for_ms, queue }) {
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
    ["Restarts", element("span", {}, count(presence.restarts), element("small", {}, " since its last move or reboot"))],
    ...(loop ? [["Crash loop", streakOf(loop)]] : []),
    ["Unread messages", count(unreadOf(presence))],
    ...(backlog ? [["Oldest unread", oldestOf(backlog)], ["Trend", trend(backlog)],
      ["Filled by", feedersOf(backlog)]] : []),
    ...(queue ? queueFacts(queue) : []),
  ];
  return element("dl", {}, ...pairs.flatMap(([term, value]) =>
    [element("dt", {}, term), element("dd", {}, value)]));
}

const section = (title, explanation, headings, rows) =>
  (rows.length === 0 ? [] : [element("div", {}, heading(title, explanation), table(headings, rows))]);

const holdups = ({ stuck, slow, saving, feeds }, worker) => [
  ...section("Stuck channels", "to or from it", STUCK_HEADINGS, stuck.map(stuckRow)),
  ...(worker.machine === model.view.machine ? []
    : [note(`Only ${worker.machine_name} knows whether the channels that it sends on are stuck.`)]),
  ...section("Slow messages", "to or from it or its machine", SLOW_HEADINGS, slow.map(slowRow)),
  ...section("Holds up messages", "of the whole fleet's", CAUSE_HEADINGS, causesIn(worker).map(causeRow)),
  ...section("Saves held up", "by other machines", SAVING_HEADINGS, saving.map(savingRow)),
  ...savingAdvice(saving).map(note),
  ...section("Feeds backlogs", "as one of their senders", ["Worker", "Its part", "Oldest"],
    feeds.map(({ id, messages, oldest_unread_ms }) => [linkTo(id), count(messages), duration(oldest_unread_ms)])),
];

// The panel is too narrow for a third column.
function ownIncidentRow(incident) {
  const [who, what, when] = incidentRow(incident);
  const machine = incident.machine_name !== undefined ? [element("small", { className: "whose" }, who)] : [];
  return [element("span", {}, ...machine, what), when];
}

const ownHistory = ({ history, history_is_cut: isCut }) => [
  ...section("History", "of it and its machine", ["What", "When"], history.map(ownIncidentRow)),
  ...[gapNote(history)].filter(Boolean).map(note),
  ...(isCut ? [note(`Only the latest ${history.length} are shown.`)] : []),
];

// Each of `columns` is a heading and what it shows of a holder.
function ranking(title, explanation, holders, columns) {
  const lateness = ({ behind, feed_age_ms }) =>
    (behind ? [element("small", { className: "behind warning" },
      feed_age_ms === null ? "of unknown age" : `as of ${ago(feed_age_ms)}`)] : []);
  const rows = holders.map((holder) => {
    const cells = Object.values(columns).map((show) => show(holder));
    const last = element("span", {}, cells.pop(), ...lateness(holder));
    return [located(linkTo(holder.id, holder.name), model.byId.get(holder.id)?.machine_name ?? ""), ...cells, last];
  });
  return [
    heading(title, explanation),
    rows.length > 0 ? table(["Worker", ...Object.keys(columns)], rows) : note("None is known."),
  ];
}

const ageOf = ({ age_ms }) => duration(age_ms);

// Unlike a holder, a keeper may well have the state of an earlier incarnation.
function keepersOf({ freshest: { keepers }, presence }) {
  const event = ({ stamp }) => (stamp === null ? "unchecked"
    : (isEarlier(stamp, presence) ? "earlier, " : "") + count(stamp.event));
  return keepers.length === 0 ? []
    : ranking("Keepers", "say that they keep its state", keepers, { Event: event, Age: ageOf });
}

function lostReader(reader) {
  if (!reader) return [];
  const name = model.byId.get(reader.id)?.name ?? formerName(reader.name);
  return [element("p", { className: "note warning" }, `${name} read it last, at send ` +
    `${count(reader.send_count)}, but has since gone silent or restarted.`)];
}

const machinesBehind = ({ machines_behind: behind }) => (behind === 0 ? []
  : [element("p", { className: "note warning" },
    `News from ${plural(behind, "machine")} is behind, so there may be better ones than those below.`)]);

const doubt = ({ reliable, reliable_in_view: isInView }) => (reliable ? [] : [element("p", { className: "note warning" },
  isInView ? "These are the best on the machines that are heard. The others may have better ones."
    : "This answer is not reliable now, so there may be better ones than those below.")]);

function rankings({ holders, readers, lost_reader }) {
  return [
    ...ranking("Best holders", "know its newest events", holders,
      { Event: ({ stamp }) => count(stamp.event), Age: ageOf }),
    ...ranking("Last readers", "read its latest messages", readers,
      { Send: ({ send_count }) => count(send_count) }),
    ...lostReader(lost_reader),
  ];
}

function previousIncarnation(previous) {
  const incarnation = (previous.holders[0] ?? previous.lost_reader)?.stamp?.incarnation;
  if (!incarnation) return [];
  return [element("div", { className: "previous" }, note(`Previous incarnation, ${incarnation}`),
    ...doubt(previous), ...rankings(previous))];
}

let latest = null;

export async function refreshWorker() {
  const worker = selectedWorker();
  try {
    latest = worker && { worker, answer: await ask("worker", { name: worker.name }) };
  } catch (error) {
    if (error.cause !== 404) throw error;
    latest = null; // It has retired since the members were listed.
  }
  drawWorker();
}

export function drawWorker() {
  if (selectedMachineName()) return render(byId("worker"), ...machinePanel());
  const { worker, answer } = latest ?? {};
  if (!worker) {
    const hint = selectedName() ? `The fleet has no worker named ${selectedName()}.`
      : "Pick a worker to see its best holders and last readers.";
    return render(byId("worker"), element("h2", {}, "Worker"), note(hint));
  }
  const { cause, excused } = answer.presence;
  const own = excused ? "excused" : cause !== "none" && causeOf(answer.presence);
  const state = (isTrusted() && own) || stateOf(worker.id);
  render(byId("worker"),
    element("h2", {}, worker.name,
      element("small", {}, "on ", machineLink(worker.machine_name), sinceMoved(answer.presence)), badge(state)),
    note(STATES[state].meaning),
    facts(answer),
    ...holdups(answer, worker),
    ...doubt(answer.freshest),
    ...machinesBehind(answer.freshest),
    ...keepersOf(answer),
    ...rankings(answer.freshest),
    ...previousIncarnation(answer.previous),
    ...ownHistory(answer));
}

// On a small screen the panel may be far from the link or cell that picked its subject.
export function revealWorker() {
  const { top } = byId("worker-panel").getBoundingClientRect();
  const isPicked = selectedName() || selectedMachineName();
  if (isPicked && (top < 0 || top > innerHeight / 2)) byId("worker-panel").scrollIntoView();
}
