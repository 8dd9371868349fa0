// The tables of backlogs and crash loops, and the history.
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

export const trend = (growth) =>
  (growth === 0 ? "steady" : `${growth > 0 ? "▲" : "▼"} ${count(Math.abs(growth))}/s`);

export const streakOf = (loop) =>
  `${plural(loop.crashes, "crash", "crashes")} in ${duration(loop.first_age_ms - loop.last_age_ms)}`;

export function feedersOf({ feeders, senders }) {
  const named = feeders.map(({ id, unread }) =>
    element("div", {}, linkTo(id), element("small", {}, ` (${count(unread)})`)));
  const rest = senders - feeders.length;
  return element("div", {}, ...named, ...(rest > 0 ? [element("small", {}, `and ${count(rest)} more`)] : []));
}

// Both the time and the badge of an incident.
export function incidentCells({ kind, times, time_ms }) {
  const [words, colour] = INCIDENTS[kind];
  return [element("span", { className: `badge ${colour}` }, times > 1 ? `${words} ${times} times` : words),
    clockTime(time_ms)];
}

export function drawHealth() {
  const backlogs = [...model.backlogs.values()].sort((a, b) => b.oldest_unread_ms - a.oldest_unread_ms);
  drawList("backlogs", ["Worker", "Filled by", "Unread", "Oldest", "Trend"], backlogs, (backlog) =>
    [linkTo(backlog.id), feedersOf(backlog), count(backlog.unread), duration(backlog.oldest_unread_ms),
      trend(backlog.growth)],
  backlogs.length === 0 && "No message has waited for a second.");

  byId("loops").hidden = model.crashLoops.size === 0;
  drawList("loops", ["In a crash loop", "Crashes", "Last"], [...model.crashLoops.values()], (loop) =>
    [linkTo(loop.id), streakOf(loop), `${duration(loop.last_age_ms)} ago`]);

  drawList("history", ["Who", "What", "When"], model.history, (incident) =>
    [incident.machine_name !== undefined ? `machine ${incident.machine_name}` : linkTo(incident.id),
      ...incidentCells(incident)],
  model.history.length === 0 && "Nothing has crashed, stalled, restarted or been cut off.");
}
