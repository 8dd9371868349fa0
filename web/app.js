// Polls the API, and says how far the page can be trusted.
import { byId, clockTime, count, duration, element, oneAtATime, plural, render, selectedMachineName } from "./common.js";
import { drawFleet } from "./fleet.js";
import "./gestures.js";
import { drawHealth } from "./health.js";
import { drawLists } from "./lists.js";
import { refreshMatrix } from "./matrix.js";
import { FATES, fateOf, isTrusted, model, refreshModel, unheardShare } from "./model.js";
import { drawSearch } from "./search.js";
import { drawWaits, shareOf } from "./waits.js";
import { drawWorker, refreshWorker, revealWorker } from "./worker.js";

// With the second of silence before it, a frozen worker shows within two.
const POLL_MS = 700;
const OVERDUE_MS = 5000;
const MOST_INCIDENTS = 2048;
const MOST_NAMED = 3;
let answeredAt = Date.now();

function lostMachines() {
  return Object.entries(FATES).map(([fate, words]) => {
    const names = [...model.unheardMachines.values()].filter((machine) => fateOf(machine) === fate).map(({ name }) => name);
    // The count of machines that are heard is a moment newer than their list.
    if (names.length === 0) return "";
    const rest = names.length - MOST_NAMED;
    return ` ${words}: ${names.slice(0, MOST_NAMED).join(", ")}${rest > 0 ? ` and ${count(rest)} more, listed under Silent` : ""}.`;
  }).join("");
}

function whyUnreliable() {
  const lost = [...model.unheardMachines.values()];
  return lost.length > 0 && lost.every((machine) => fateOf(machine) === "stopped")
    ? `${lostMachines()} Saves may wait until they run again.`
    : " It is cut off, or has just started or stalled, so the fault is more likely here than with the workers flagged below.";
}

function warningFor(view) {
  const here = view.machine_name;
  const heard = `${here} hears ${count(view.machines_heard)} of ${count(view.machines - view.machines_excused)} machines.`;
  // The view cannot tell an agent that has exited from one that is frozen.
  const trouble = view.agent === "waiting" ? `is waiting for the witnesses ${view.waiting_for.join(", ")}`
    : `has been stopped or stalled for ${duration(view.agent_age_ms)}`;
  const { size } = model.unheardMachines;
  const heading = size > 0 ? `${unheardShare()} ${size === 1 ? "is" : "are"} unheard` : "Partial view";
  const waits = view.agent === "waiting" ? ` Its agent ${trouble}.` : "";
  return {
    stale: ["Stale view", `The agent on ${here} ${trouble}. Nothing below is current. ` +
      "If that machine has left the fleet, run the dashboard on another."],
    unreliable: ["Unreliable view", heard + whyUnreliable()],
    in_view: [heading, `${heard}${waits} All below is right for the machines that it hears.${lostMachines()}`],
    partial: [heading, heard + lostMachines()],
  }[view.quality];
}

function drawBanner(quality, warning) {
  document.body.dataset.quality = quality;
  byId("banner").hidden = !warning;
  if (warning) render(byId("banner"), ...warning.map((text) => element("span", {}, text)));
  drawTitle();
}

function drawTotals() {
  const { workers, silent, neverStarted, unheard, view } = model;
  const expected = workers.length - model.excused.size - model.joining.size;
  const machines = view.machines - view.machines_excused;
  const show = (id, text, flagged, isKnown = isTrusted()) =>
    Object.assign(byId(id), { textContent: isKnown ? text : "?", className: isKnown && flagged ? "flagged" : "" });
  show("total-alive", `${count(expected - silent.size)} / ${count(expected)}`);
  show("total-machines", `${count(view.machines_heard)} / ${count(machines)}`, view.machines_heard < machines,
    view.quality !== "stale");
  show("total-silent", count(silent.size - neverStarted), silent.size > neverStarted);
  show("total-unstarted", count(neverStarted));
  byId("total-unstarted").parentElement.hidden = neverStarted === 0;
  show("total-loops", count(model.crashLoops.size), model.crashLoops.size > 0);
  show("total-backlogs", count(model.backlogs.size), model.backlogs.size > 0);
  show("total-held", count(model.heldUp.size), model.heldUp.size > 0);
  const slowPercent = Math.min(100, model.causes.reduce((sum, { percent }) => sum + percent, 0));
  show("total-slow", shareOf(slowPercent), true);
  byId("total-slow").parentElement.hidden = model.causes.length === 0;
  show("total-unheard", count(unheard.size), unheard.size > 0, isTrusted() && model.unheardIsReliable);
  byId("viewpoint").textContent = `as seen from ${view.machine_name}`;
}

function verdict(quality) {
  if (quality === "stale" || quality === "unreliable") return `${quality} view`;
  const troubles = [[model.silent.size - model.neverStarted, "silent", "silent"], [model.crashLoops.size, "crash loop"],
    [model.backlogs.size, "backlog"], [model.stuckChannels, "stuck channel"],
    [model.unheard.size, "state unheard", "states unheard"]]
    .filter(([number]) => number > 0).map((words) => plural(...words));
  if (model.unheardMachines.size > 0) troubles.unshift(`${unheardShare()} unheard`);
  if (model.slow.length > 0 || model.causes.length > 0) troubles.push("slow messages");
  if (model.saving.length > 0) troubles.push("saves held up");
  if (model.neverStarted > 0) troubles.push(`${count(model.neverStarted)} never started`);
  if (troubles.length > 0) return troubles.join(", ");
  return quality === "whole" ? "all alive" : "partial view";
}

// A browser may slow or freeze a hidden tab, so there the title says when it was true.
function drawTitle() {
  const { quality } = document.body.dataset;
  const when = document.hidden && quality !== "stale" ? ` at ${clockTime(answeredAt)}` : "";
  document.title = `(${verdict(quality)}${when}) Hearsay`;
}

function drawModel() {
  drawTotals();
  drawFleet();
  drawLists();
  drawHealth();
  drawWaits();
  drawSearch();
}

const refresh = oneAtATime(async () => {
  try {
    await refreshModel({
      ...(byId("silent-after").value > 0 && { silent_ms: byId("silent-after").value }),
      unheard_ms: byId("unheard-after").value,
      history: MOST_INCIDENTS,
    });
    drawModel();
    if (!document.hidden) await Promise.all([refreshWorker(), refreshMatrix()]);
    answeredAt = Date.now();
    drawBanner(model.view.quality, warningFor(model.view));
  } catch (error) {
    drawUnanswered(error.message);
  }
});

function drawUnanswered(reason) {
  if (model.view) {
    model.view.quality = "stale";
    drawModel();
    drawWorker();
  }
  const age = duration(Date.now() - answeredAt);
  drawBanner("stale", ["Stale view", `No answer from the dashboard for ${age}: ${reason}`]);
}

async function poll() {
  await refresh();
  setTimeout(poll, POLL_MS);
}

byId("silent-after").onchange = refresh;
byId("unheard-after").onchange = refresh;
window.onhashchange = () => refresh().then(revealWorker);
// A link to the picked worker changes no hash.
document.onclick = ({ target }) => {
  if (target.closest("a")?.hash === location.hash) revealWorker();
};
document.addEventListener("keydown", ({ key, target }) => {
  if (key === "Escape" && target !== byId("search") && selectedMachineName()) location.hash = "";
});
document.onvisibilitychange = () => {
  if (Date.now() - answeredAt > OVERDUE_MS) drawUnanswered("this tab was asleep");
  else if (model.view) drawTitle();
  refresh();
};
poll().then(revealWorker);
