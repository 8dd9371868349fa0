// The tables of backlogs, stuck channels, slow messages and crash loops, and the history.
import { byId, clockTime, count, duration, element, plural } from "./common.js";
import { drawList } from "./lists.js";
import { allClear, linkTo, model } from "./model.js";

const INCIDENTS = {
  crashed: ["crashed", "crashed"],
  closed: ["closed", "closed"],
  stalled: ["stalled", "stalled"],
  resumed: ["resumed", "none"],
  restarted: ["restarted", "none"],
  machine_lost: ["lost or cut off", "machine_unheard"],
  machine_back: ["heard again", "none"],
};

const GAP_ENDS = { machine_lost: ["gap begins", "unknown"], machine_back: ["gap ends", "unknown"] };

const OBSTACLES = {
  receiver_not_running: "the receiver is not running",
  receiver_unreachable: "the receiver is out of reach",
  receiver_full: "the queue is full",
  receiver_stopping: "the receiver takes no more",
  outcomes_unread: "the sender has not read its failures",
};

// A backlog loses its trend when its machine stops reporting, and its age is then an old one too.
export const oldestOf = ({ oldest_unread_ms, growth_per_minute, report_age_ms }) =>
  element("span", {}, duration(oldest_unread_ms), ...(growth_per_minute === null
    ? [element("small", { className: "behind warning" }, `as of ${duration(report_age_ms)} ago`)] : []));

// A rate that whole messages a second would round away is given by the minute.
export function trend({ growth, growth_per_minute: perMinute }) {
  if (perMinute === null) return "unknown";
  if (perMinute === 0) return "steady";
  const rate = Math.abs(perMinute) < 120 ? `${Math.abs(perMinute)}/min` : `${count(Math.abs(growth))}/s`;
  return `${perMinute > 0 ? "▲" : "▼"} ${rate}`;
}

export const streakOf = (loop) =>
  `${plural(loop.crashes, "crash", "crashes")} in ${duration(loop.first_age_ms - loop.last_age_ms)}`;

export function feedersOf({ feeders, senders }) {
  const named = feeders.map(({ id, name, unread }) =>
    element("div", {}, linkTo(id, name), element("small", {}, ` (${count(unread)})`)));
  const rest = senders - feeders.length;
  return element("div", {}, ...named, ...(rest > 0 ? [element("small", {}, `and ${count(rest)} more`)] : []));
}

export const INCIDENT_HEADINGS = ["Who", "What", "When"];

export function incidentRow({ kind, id, name, machine_name: machine, gap, stopped, times, first_time_ms, time_ms }) {
  const [words, colour] = gap ? GAP_ENDS[kind] : stopped ? ["stopped cleanly", "stopped"] : INCIDENTS[kind];
  const [first, last] = [clockTime(first_time_ms), clockTime(time_ms)];
  return [machine !== undefined ? `machine ${machine}` : linkTo(id, name),
    element("span", { className: `badge ${colour}` }, times > 1 ? `${words} ${count(times)} times` : words),
    first === last ? last : element("div", {}, element("div", {}, `from ${first}`), element("div", {}, `to ${last}`))];
}

export const gapNote = (incidents) => (incidents.some(({ gap }) => gap)
  ? `Stalls and closes that came and went while the agent of ${model.view.machine_name} was away are missing.` : "");

export const SLOW_HEADINGS = ["Slow messages to", "Waiting for", "Share", "Wait"];

export function slowRow({ id, holdup, machine_name: machine, percent, wait_ms }) {
  const [own, shared] = [{ reader: "the reader", room: "room in its queue" }[holdup],
    { window: `a window from ${machine}`, route: `a route from ${machine}`, starved_machine: `${machine}, starved` }[holdup]];
  return [own ? linkTo(id) : `machine ${model.byId.get(id)?.machine_name ?? "not known"}`, own ?? shared, `${percent}%`,
    duration(wait_ms)];
}

export const SAVING_HEADINGS = ["Saves of", "Waiting for", "Because"];

const spelt = (obstacle) => obstacle.replaceAll("_", " ");

export const savingRow = ({ id, awaited, obstacle }) =>
  [linkTo(id), element("span", { className: "prose" }, awaited.join(", ")), spelt(obstacle)];

// Once for each obstacle.
export const savingAdvice = (saving) => [...new Set(saving.map(({ obstacle, reason }) => `For "${spelt(obstacle)}": ${reason}.`))];

export const STUCK_HEADINGS = ["Stuck channel", "Because", "Waiting", "For"];

export const stuckRow = ({ sender, sender_name: from, receiver, receiver_name: name, obstacle, waiting, stuck_for_ms }) =>
  [element("span", {}, linkTo(sender, from), " → ", linkTo(receiver, name)),
    OBSTACLES[obstacle], count(waiting), duration(stuck_for_ms)];

export function drawHealth() {
  const backlogs = [...model.backlogs.values()].sort((a, b) => b.oldest_unread_ms - a.oldest_unread_ms);
  drawList("backlogs", ["Worker", "Filled by", "Unread", "Oldest", "Trend"], backlogs, (backlog) =>
    [linkTo(backlog.id), feedersOf(backlog), count(backlog.unread), oldestOf(backlog), trend(backlog)],
  backlogs.length === 0 && allClear("No queue is known to be a second behind."));

  const unnamed = model.stuckChannels - model.stuck.length;
  byId("stuck").hidden = model.stuckChannels === 0;
  drawList("stuck", STUCK_HEADINGS, model.stuck, stuckRow,
    `${unnamed > 0 ? `And ${count(unnamed)} more. ` : ""}Only channels from ${model.view.machine_name} show here.`);

  byId("slow").hidden = model.slow.length === 0;
  drawList("slow", SLOW_HEADINGS, model.slow, slowRow);

  byId("saving").hidden = model.saving.length === 0;
  drawList("saving", SAVING_HEADINGS, model.saving, savingRow, savingAdvice(model.saving).join(" "));

  byId("loops").hidden = model.crashLoops.size === 0;
  drawList("loops", ["In a crash loop", "Crashes", "Last"], [...model.crashLoops.values()], (loop) =>
    [linkTo(loop.id), streakOf(loop), `${duration(loop.last_age_ms)} ago`]);

  const since = `since ${model.view.machine_name} booted`;
  const reach = model.historyIsCut ? "Earlier incidents have been forgotten."
    : model.history.length === 0 ? `No incident has been recorded ${since}.` : `These were recorded ${since}.`;
  drawList("history", INCIDENT_HEADINGS, model.history, incidentRow, `${reach} ${gapNote(model.history)}`);
}
