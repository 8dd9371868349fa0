// The tables of backlogs, slow messages and crash loops, and the history.
import { byId, clockTime, count, duration, element, plural } from "./common.js";
import { drawList } from "./lists.js";
import { linkTo, model } from "./model.js";

const INCIDENTS = {
  crashed: ["crashed", "crashed"],
  closed: ["closed", "closed"],
  stalled: ["stalled", "stalled"],
  resumed: ["resumed", "none"],
  restarted: ["restarted", "none"],
  machine_lost: ["lost or cut off", "machine_unheard"],
  machine_back: ["heard again", "none"],
};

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
  const named = feeders.map(({ id, unread }) =>
    element("div", {}, linkTo(id), element("small", {}, ` (${count(unread)})`)));
  const rest = senders - feeders.length;
  return element("div", {}, ...named, ...(rest > 0 ? [element("small", {}, `and ${count(rest)} more`)] : []));
}

// The agent folds the repeats of each kind. Those of one subject that took turns, as crashes and
// restarts do, share a row.
export function historyRows(history) {
  const rows = [];
  const repeating = new Map();
  for (const incident of history) {
    const subject = incident.machine_name ?? incident.id;
    const row = incident.times > 1 && repeating.get(subject);
    if (row && incident.time_ms >= row.first_time_ms) {
      row.incidents.unshift(incident);
      row.first_time_ms = Math.min(row.first_time_ms, incident.first_time_ms);
    } else {
      rows.push({ ...incident, incidents: [incident] });
      if (incident.times > 1) repeating.set(subject, rows.at(-1));
    }
  }
  return rows;
}

// What happened, and when.
export function incidentCells({ incidents, first_time_ms, time_ms }) {
  const lines = (...texts) => element("div", {}, ...texts.map((text) => element("div", {}, text)));
  const badges = incidents.map(({ kind, times }) => {
    const [words, colour] = INCIDENTS[kind];
    return element("span", { className: `badge ${colour}` }, times > 1 ? `${words} ${count(times)} times` : words);
  });
  const [first, last] = [clockTime(first_time_ms), clockTime(time_ms)];
  return [badges.length > 1 ? lines(...badges) : badges[0], first === last ? last : lines(`from ${first}`, `to ${last}`)];
}

function slowRow({ id, holdup, machine_name: machine, percent, wait_ms }) {
  const [own, shared] = [{ reader: "the reader", room: "room in its queue" }[holdup],
    { window: `a window from ${machine}`, route: `a route from ${machine}`, starved_machine: `${machine}, starved` }[holdup]];
  return [own ? linkTo(id) : `machine ${model.byId.get(id).machine_name}`, own ?? shared, `${percent}%`,
    duration(wait_ms)];
}

export function drawHealth() {
  const backlogs = [...model.backlogs.values()].sort((a, b) => b.oldest_unread_ms - a.oldest_unread_ms);
  drawList("backlogs", ["Worker", "Filled by", "Unread", "Oldest", "Trend"], backlogs, (backlog) =>
    [linkTo(backlog.id), feedersOf(backlog), count(backlog.unread), duration(backlog.oldest_unread_ms),
      trend(backlog)],
  backlogs.length === 0 && "No queue is a second behind.");

  byId("slow").hidden = model.slow.length === 0;
  drawList("slow", ["Slow messages to", "Waiting for", "Share", "Wait"], model.slow, slowRow);

  byId("loops").hidden = model.crashLoops.size === 0;
  drawList("loops", ["In a crash loop", "Crashes", "Last"], [...model.crashLoops.values()], (loop) =>
    [linkTo(loop.id), streakOf(loop), `${duration(loop.last_age_ms)} ago`]);

  drawList("history", ["Who", "What", "When"], historyRows(model.history), (incident) =>
    [incident.machine_name !== undefined ? `machine ${incident.machine_name}` : linkTo(incident.id),
      ...incidentCells(incident)],
  model.historyIsCut ? "Earlier incidents have been forgotten."
    : model.history.length === 0 && "Nothing has crashed, stalled, restarted or been cut off.");
}
